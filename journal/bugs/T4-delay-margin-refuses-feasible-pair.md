# T4: the delay margin refuses a feasible pair

**Found by** an independent tester (a model). Release 679ea37 serves two idle hops of 370 ms in total with a p99 of 383 ms. They are now
refused with `delay`, as a path of 406 ms.

**Cause.** The fix of A11 subtracted a constant 20 ms from the bound, but the error that it corrected grows with the hops. Above their
propagation, two hops took 13 ms at p99 and eight took 79 ms, where the plan had 16 and 64.

**Fix.** The constant is gone, and an edge's hop counts 2 ms more: 18 and 78 ms for those paths. On real processes, the path of 370 ms is
served with a p99 of 390 ms, and the pair of A11 is still refused.

**Cost.** A path is refused 2 ms per relay earlier than in 679ea37. Above eleven hops, that is earlier than with the constant.

**Tests.** `tests/planning/test_feasible_pairs.py::test_two_idle_hops_within_the_delay_bound_are_served`. The bound of 30 ms in
`tests/planning/test_first_plan.py` is restored. [K17](K17-join-headroom-is-short.md) explains that file's higher bill.
