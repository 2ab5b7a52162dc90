# `drain` found no alternative over a slow trunk

**Found by** an independent tester (a model), as a lead. It reproduces in the planner, with an alternative that takes 200 ms instead of 5.

**Cause.** Every slow trunk cost 100 times as much as a drained one, also where the plan allowed for its delay.

**Fix.** While a drain is in force, a trunk with a measured extra delay costs less than the drained resources. One that only lacks capacity still
costs more.

**Cost.** Meanwhile a draining resource ranks like an evacuated one, so it gets no backup routes either.

**Test.** `test_trunk_that_is_slower_than_declared_is_an_alternative_within_the_bound` in tests/planning/test_drains.py.
