# C5: a stream behind a throttled origin had only late frames

- **Found by** an independent reviewer (a model), in a test that had been weakened to 500 ms.
- **Cause.** A stream started if the newest frame had been on time at its arrival, up to 1 s earlier.
- **Fix.** On a path that is known to be slow, no stream starts on a frame that is older than the bound by then.
- **Cost.** An edge whose wall clock is ahead refuses requests for as long as the path is slow.
- **Test.** `test_no_stream_of_a_slow_origin_has_only_late_frames`.
