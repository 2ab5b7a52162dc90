# B10: a restarted edge ignored the frontend of its own site

- **Found by** an independent tester (a model).
- **Symptom.** A restarted edge needed 5.1 s to serve if only the frontend of its own site worked.
- **Cause.** Both connection attempts prefer other sites and wait for their 5 s timeout, and tunnel requests exclude the node's own site.
- **Fix.** A starting node that has reached no leader after 0.1 s also connects to a frontend of its own site. That session ends once a preferred
  frontend reaches the leader. On a local cluster, the edge was ready after 0.2 s instead of 5.1 s.
- **Rejected.** Tunnels that exclude no site took 0.6 to 1.1 s, need a running neighbor, and do not help [B8](B8-distant-frontend.md).
- **Cost.** A third handshake, and possibly a second snapshot, for such a node in a frontend's site.
- **Test.** `test_restarted_edge_is_ready_within_two_seconds_if_only_its_local_frontend_answers` in `tests/end_to_end/test_control_plane_deadlines.py`.
