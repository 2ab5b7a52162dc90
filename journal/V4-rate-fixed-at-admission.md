# V4: an edge admitted viewers above `viewer_egress_mbps`

**Found by:** an independent tester (a model).

**Symptom:** After a bitrate had doubled, it sent 68 Mbit/s with a limit of 41.

**Cause:** An allocation kept the rate of its admission.

**Fix:** The rates and CPU loads of allocations follow the descriptors of each epoch. Admitted viewers stay if their rates grow
beyond the limit.

**Cost:** One comparison for each watched channel and epoch.

**Test:** `tests/node/viewers/test_edge_limits.py::test_admitted_viewers_count_with_the_current_rate_of_their_channel`
