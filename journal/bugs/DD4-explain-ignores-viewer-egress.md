# DD4: `explain` showed a path for a channel that exceeded the edge's free `viewer_egress_mbps`

- **Found by** an independent tester (a model), on real processes.
- **Cause.** After [CC4](CC4-full-edge-is-healthy.md), an edge reported its free rate only if one more viewer of its mean rate did not fit.
- **Fix.** It reports that rate whenever it has a limit.
- **Cost.** About 120 bytes in each report of such an edge.
- **Test.** `test_explanation_refuses_a_channel_*` in `tests/end_to_end/test_full_edge_status.py`.
