# CG1: an edge whose clock was ahead refused joins of a timely channel

- **Found by** an independent tester (a model), on real processes, as a regression of [OR1](OR1-resume-starts-on-late-frame.md).
- **Symptom.** The edge's wall clock was 1 s ahead, and its trunk's delay rose from 10 to 110 ms. No stream started for 2 s, and 9 to 11 of 240 joins got 503 `unreachable`.
- **Cause.** Once the delay had grown by 80 ms, the wall clocks alone decided whether a frame exceeded the bound.
- **Fix.** If the planned path does not explain the lowest recent delay, all of that delay may be an offset, and only the growth counts.
- **Cost.** Such an edge can start a stream on a late frame, as before OR1, until the growth exceeds the bound or the path is known to be slow.
- **Remains.** An offset counts as delay if the sum of both is at most 80 ms above the planned delay.
- **Test.** `test_admission_after_a_growth_of_the_delay_ignores_the_clock_offset` in `tests/node/viewers/test_feed.py`.
