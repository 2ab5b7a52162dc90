# CJ1: a tunnel through a local neighbor left cut trunks unreported

- **Found by** an independent tester (a model), on real processes. It is a regression of the fix of [CA2](CA2-one-uplink-makes-trunks-lost.md).
- **Symptom.** Two of a site's three 15 ms trunks were cut, and one of its edges kept a frontend. The second trunk was lost after 1.0 to 1.8 s instead of
  0.7 s, and streams ended in 2 of 4 runs.
- **Cause.** The other edges opened tunnels through that edge, and so reported nothing. The first repair could then use the second cut trunk.
- **Fix.** Such a node reports if a neighbor in another site answers its ping, and its tunnel ends in no silent site. In 5 runs, both trunks were then lost
  within 0.74 s and no stream ended. The case of CA2 passed 2 of 2.
- **Cost.** A node that is cut off pings up to two further sites.
- **Limit.** A node that alone loses its routes to some sites, but not to all, can make their trunks lost, as before CA2.
- **Test.** `test_node_behind_a_local_neighbor_reports_cut_trunks_if_its_uplink_works` in `tests/controller/test_control_tunnels.py`.
