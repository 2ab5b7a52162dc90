# V4: an edge admitted viewers above `viewer_egress_mbps`

**Found by:** an independent tester (a model).

**Symptom:** After a bitrate had doubled, it sent 68 Mbit/s with a limit of 41.

**Cause:** An allocation kept the rate of its admission.

**Fix:** The rates and CPU loads of allocations follow the descriptors of each epoch. That alone still gave 56 Mbit/s, because a
descriptor's mean is a long average. So each feed also measures its rate over whole GOPs of at least 3.5 s, and the limit applies
to the larger of the two sums. The larger rate of each channel would overestimate variable bitrates. Admitted viewers stay if
their rates grow beyond the limit.

**Cost:** One call for each frame of a watched channel, and a pass over those channels every 0.5 s.

**Test:** the two tests `test_admitted_viewers_count_with_...` in `tests/node/viewers/test_edge_limits.py`
