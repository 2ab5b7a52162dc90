# J3, J4: a stop on full trunks exceeds 10 s, or ends streams (open)

**Found by** an independent tester (a model). A relay with 39 of 78 channels of 200 kbit/s, on trunks of 17 to 17.4 Mbit/s, stopped after 5 to 18 s.
The code before the second fix of [D6](D6-restart-on-full-trunks.md) took 5.8 and 8.3 s in two runs, without a gap.

**Cause.** Each step waits for the previous one, and the edge waits beyond 10 s while children leave.

**Failed.** With the limit of 10 s restored, both of two runs on busy CPUs had 8 gaps or ends. That is worse than a late exit, so the handover itself must
become faster.

**J4, untraced.** Several runs with 12 to 40 channels on the relay ended up to 5 streams with `capacity`, half of them with a paused leader. None of six
similar runs of the earlier code did. The refusals require over twice the channel's rate, so jitter of the test's publishers may have raised the descriptors.

**Test.** `test_edge_stops_at_its_timeout_while_children_leave`, expected to fail.
