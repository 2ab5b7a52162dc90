# O8: a resume across a handover got a gap

Found by an independent tester (a model). An `after` 1.2 s old got `not_buffered`.

**Cause.** The new origin's replay limit starts behind the handover, and the edge took every frame below it for expired.

**Fix.** The edge dates those frames from the start of the handover, and answers 503 `capacity` until they are 3 s old.

**Limit.** Only edges that carried the channel deliver them. No reserved link leads from the former origin after the change.

**Tests.** `tests/node/forwarding/test_handovers.py::test_resume_before_a_handover_gets_a_gap_only_after_its_frames_have_expired`.
