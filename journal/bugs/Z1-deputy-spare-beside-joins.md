# Z1: a deputy's spare does not fit beside its joins

**Found by** a sweep of seeds after the fix of [K21](K21-aligned-keyframes-are-late.md), and traced by an independent tester (a model).
Without planners, a standby's failure ended a stream because a deputy's link lacked 10 to 30 kbit/s. This was not run on real processes.

**Cause.** Join headroom uses the 15% that failure spare has for replay. A deputy's spare was sized without the joins, so it counted
that rate too.

**Fix.** The link must hold its traffic, its joins and the deputy's channels together.

**Cost.** Under 0.01% of the first bills of curlew-24 and curlew-300.

**Test.** `tests/planning/test_planner_outage.py::test_standby_failure_ends_no_stream_with_large_keyframes`, seeds 31 and 34.
