# A11: a short bound is admitted and late

Found by an independent tester (a model).

**Symptom.** On eight idle hops, a pair with a bound of 150 ms had a p99 of 160 ms.

**Cause.** A path's delay counted each sender, but neither ingest nor the viewer's edge, and admission required no slack.

**Fix.** Planner and nodes leave 20 ms of each bound, and at most a quarter of it, for those two.

**Cost.** Pairs within 20 ms of their bound are refused. Queues are about 10 ms shorter, which adds 0.3% to curlew's bill with the
traces, and 0.6% with periodic frames.

**Test.** `tests/planning/test_first_plan.py::test_bound_must_leave_time_for_ingest_and_the_last_edge`

That constant caused [T4](T4-delay-margin-refuses-feasible-pair.md), whose fix replaced it by 2 ms for each relay.
