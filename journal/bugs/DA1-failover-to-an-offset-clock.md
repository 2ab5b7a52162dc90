# DA1: a failover to an origin whose clock was behind ended every stream

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With the backup origin's clock 0.5 s behind, 3 of 3 streams got its frames in time, and then `end` with `unreachable`.
- **Cause.** Edges compared the new origin's times with the former one's, and took the offset for delay. Only an offset above the outage's duration
  made the times decrease, which counted as a step.
- **Fix.** The epoch in a frame's watermark shows a new origin. The unplanned rise of the delay at its first frame counts as a step of the clock.
  The case then ended 0 of 3 streams.
- **Cost.** A queue that already delays that first frame looks like an offset, and is found only by the links' measured lag.
- **Test.** `test_change_to_an_origin_with_an_offset_clock_ends_no_stream` in `tests/node/forwarding/test_origin_clocks.py`.
