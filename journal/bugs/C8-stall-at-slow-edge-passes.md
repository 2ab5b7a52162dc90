# C8: a long stall at a slow edge passed

**Found by** an independent reading (by a model) of the checker.

**Symptom.** At a level of 0.1, a stream could be silent for 20 s.

**Cause.** The 2 s were divided by the level.

**Fix.** The deadline is 2 s and one period of the fault, as in the independent check. The period comes from the history's scenario.

**Tests.** `test_slowed_edge_has_two_seconds_and_one_period`.
