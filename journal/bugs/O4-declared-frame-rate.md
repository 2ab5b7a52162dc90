# O4: a stream below its declared frame rate could not change its origin

Found by an independent tester (a model). At 1 frame a second the backup never counted as ready, and at 4 no handover was accepted.

**Cause.** The silence timeout and the acceptance window used the declared rate, and only a frame could accept.

**Fix.** The timeout uses the second longest of the latest consecutive pauses, so one outage does not lengthen it. A timer accepts between frames.

**Limit.** The first long pause after a dense stream still counts as a silence.

**Tests.** `tests/node/ingest/test_origin_readiness.py::test_silence_counts_from_the_measured_frame_interval`.
