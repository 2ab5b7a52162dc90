# F7: a reconnecting publisher loses its first keyframe

Found by an independent tester (a model). Behind a nearly full trunk, the stream stopped for 1.5 s and had a gap.

**Cause.** The predecessor's last keyframe had emptied the bucket, so the new one was demoted and expired.

**Fix and cost.** It waits for the tokens that it lacks; see [F1](F1-publisher-backlog-loses-frames.md). The reproducer has no late frame.

**Test.** `test_pacing.py::test_irregular_publishers_lose_no_frame_and_do_not_delay_a_regular_one`.
