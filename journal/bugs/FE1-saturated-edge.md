# FE1: a saturated edge admits channels and sheds running ones (open)

**Found by:** the project's own runs. [The analysis](../full-edge-bursts.md#hls) has the first attempt.

**Cause:** After one sample under 90% of its core, an edge admits every waiting channel. Their cost shows later, frames become late, and it sheds 5% for each sample.

**Second attempt, not kept** (`experiments/full_core_join_limit.patch`): once a full core has made frames late, joins need tokens. These fill the time up to 85% within 2 s, at the channels' mean cost.
It starts only after such evidence, because a relay's mean cost overstates that of one more channel, and the first attempt refused resumes that fit.

One run each of `benchmarks.hls.capacity` with the edge on one CPU. The machine had twice as many runnable tasks as CPUs.

| case | before: parts a second; channels shed | with the attempt |
| --- | --- | --- |
| a model in which 90 of 128 channels fit, for 30 s | 287 shed | 0 shed |
| 400 viewers of 400 channels, of 2,000 parts | 1,598; 53 | 1,880; 0 |
| 500 of 500, of 2,500 | 1,581; 0 | 51; 441 |
| 128 of 128 with a busy loop of 250 µs for each frame, of 640 | 157; 26 | 266; 15 |

The noise exceeds the gain, and the third row is unexplained. In the last row the core stayed at 98%, and half of the parts that fit were missing, so admission is not the only cause.
The attempt also leaves the first burst, and in the model only 106 of 128 channels had returned 2 s after the CPU time did.

**Test:** `tests/node/core/test_cpu_pressure.py`, expected to fail
