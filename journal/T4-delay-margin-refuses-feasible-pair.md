# T4: the delay margin refuses a feasible pair

**Found by** an independent tester (a model). Release 679ea37 serves two idle hops of 370 ms in total with a p99 of 383 ms. They are now
refused with `delay`, as a path of 406 ms.

**Cause.** The fix of A11 subtracts a constant 20 ms from the bound, which is more than ingest and the last edge take on this path.

**Still open.** A smaller constant would admit the late pairs of A11 again.

**Test.** tests/planning/test_feasible_pairs.py::test_two_idle_hops_within_the_delay_bound_are_served, expected to fail.
