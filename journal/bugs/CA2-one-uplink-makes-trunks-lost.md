# CA2: one edge's loss of its uplink made working trunks lost

- **Found by** an independent tester (a model).
- **Symptom.** An idle edge reached only its own site. Two trunks were lost for up to 1.1 s, every channel failed over, and all 15 streams got a gap marker.
- **Cause.** The edge opened a tunnel through a local neighbor and reported the other sites as cut, which the leader accepts without a probe.
- **Fix.** Only a node whose tunnel goes to a neighbor in another site reports that. The case then passed 2 of 2 runs.
- **Cost.** If a local neighbor still reaches a frontend directly, real cuts waited for the leader's probes; see [CJ1](CJ1-local-tunnel-hides-cuts.md).
- **Test.** `test_node_reports_cut_trunks_only_through_a_neighbor_in_another_site` in `tests/controller/test_control_tunnels.py`.
