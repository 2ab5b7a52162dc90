# K28, R10: a buffered resume behind a full trunk waits until it expires (no fix exists)

**Found by** an independent tester (a model).

**How it showed.** Six channels of 4 Mbit/s fill a trunk of 24.5. After their edge restarts, one resume is served in 1.4 s and five in 2.8 s.

**Cause.** Three promises conflict: service within 2 s, no gap for a buffered `after`, and the trunk's capacity. Frames that expire after
2.8 s were 0.2 s old, so at least 0.2 x 24 = 4.8 Mbit are missing. In 2 s the trunk has at most 0.5 x 2 = 1 Mbit to spare. Serving some
channels first only adds to the others' backlog.

With more capacity the planner grants all of it. One simulated channel of 4 Mbit/s that lacks 0.6 s, or 2.4 Mbit:

| trunk, Mbit/s | 4.1 | 5 | 5.5 | 6 | 7 | 8 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| least possible time, s | 24 | 2.4 | 1.6 | 1.2 | 0.8 | 0.6 |
| first frame, s | 2.8, after a gap | 2.9 | 1.8 | 1.4 | 1.0 | 0.8 |

**Test.** `test_buffered_resume_on_a_full_trunk_is_served_within_two_seconds`, expected to fail.
