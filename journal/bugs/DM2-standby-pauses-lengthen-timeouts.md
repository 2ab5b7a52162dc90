# DM2: pauses of a standby origin delayed a later failover

**Finder.** An independent tester (a model), on real processes. The fix of DA4 caused it.

**Symptom.** A standby origin paused five times for 2 to 3.2 s, took over, and was isolated 5 s later. The verdict took 1.5 s instead of 0.9 s, so all streams ended.

**Cause.** Each quick return counted as a premature verdict and lengthened the timeouts, although the verdict had followed over 1.4 s of silence.

**Fix.** An investigation that only a missed origin ping has started lengthens no timeout.

**Test.** `test_pauses_of_an_idle_origin_delay_no_later_verdict` in `tests/controller/test_verdict_deadlines.py`.
