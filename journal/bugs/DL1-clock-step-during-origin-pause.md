# DL1: a backward step of a paused origin's clock ends streams

- **Found by** an independent tester (a model), on real processes. It is a remainder of [K35](K35-forwarding-uses-wall-clocks.md).
- **Symptom.** With batches of three frames, pauses of 0.7 to 1.2 s with steps of -0.5 to -1 s ended 11 of 16 streams. Without the step, none ended.
- **Cause.** A stall between the readings of the two clocks resembles a step, so an origin announced no step for 0.25 s after its own stall.
- **Fix.** It subtracts the measured time between the two readings instead. The case then ended no stream.
- **Test.** `test_backward_step_during_a_pause_of_the_origin_ends_no_stream` in `tests/node/forwarding/test_origin_clocks.py`.
