# H7: nodes whose frontends were cut off from the leader adopted epochs after 3.4 s

**Found by** an independent tester (a model), with five frontends and two cut trunks.

**Cause.** A frontend without a leader looked like an election, during which nodes must not all ask for tunnels.

**Fix.** Followers name their leader to the frontends. A frontend to which that leader is silent tells its nodes, which open a tunnel as for a
silent frontend. The first attempt asked only whether a follower has a leader, and so fired during ordinary elections.

**Cost.** One snapshot report from each node of that frontend. An epoch that is saved at the instant of the cuts still took up to 1.0 s in the
tester's case, because the silence must first be detected.

**Tests.** `test_frontend_that_hears_only_a_follower_tells_its_nodes` in tests/controller/test_lost_history.py, and
`test_node_opens_a_tunnel_if_its_frontend_is_cut_off_from_the_leader` in tests/controller/test_control_tunnels.py.

**Second fix.** A frontend to which the leader has been silent for 0.15 s asks every follower for its saved epochs. Asking only one gained nothing,
because it could be cut off too. In 24 cuts of two trunks, 21 epochs reached every edge within 0.35 s. A frontend can get an entry more than once.

**Still open.** The others took up to 1.0 s. In the five that were traced, the cuts had separated an edge from both of its frontends, which an idle
node notices only at its next report. Meeting 0.4 s would take about five times as many heartbeats from every node.

**Test.** tests/end_to_end/test_control_plane_deadlines.py.
