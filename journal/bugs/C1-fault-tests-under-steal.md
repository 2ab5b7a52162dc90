# C1: fault tests failed on a host that took a third of the CPU time (partly fixed)

**Found by** a run of `.ci/run` on a fresh clone.

**Method.** `test_random_overlapping_faults` and `test_wiped_replica_leads_while_a_cut_trunk_separates_the_other_two` ran on 4 cores, beside
loops that were busy for a quarter to a half of the time, and at times beside other tests.

| load | p99 timer lag | runs | failures |
| --- | --- | ---: | ---: |
| one loop per core | 3 to 7 ms in 6 sampled runs | 36, and 6 of 679ea37 | 1 |
| 20 synchronized loops per core, each in its own session | 46 to 70 ms | 6 | 2 |

Only the second load resembles steal: Linux shares a core between sessions, whatever the priority of their processes.

**An end 2.34 s after a cut (fixed).** A repair was granted and displaced twice. The frames of its second grant restarted the stall timeout.
A granted repair is now displaced only once, and only if it was granted within 0.2 s of its loss. A more watched channel whose request is later
can therefore lose that link. `test_repeated_displacement_ends_no_stream_after_the_recovery_bound` failed in 7 of 15 cases before.

**An end although a link "had reserved capacity" (open).** Another repair filled that link until 0.2 s before the end.
The checker measured its use over the wall-clock second of the end, so it also missed real violations. Using only the 0.5 s before and after
accepted histories that 679ea37 rejected, so a link that is free in either period now counts (`test_reservation_counts_only_if_it_was_free_in_time_for_a_repair`).
That run would fail again. On the virtual clock, a repair over one hop takes a reservation that is freed 0.08 s before its end
(`test_repair_uses_a_reservation_that_becomes_free_before_the_end`), so no test shows that failure.

**Refused resumes after an origin's isolation (open).** In `[2-5-without slowdowns]`, the branch was granted 0.85 s after the heal. Three resumes then
got 94 or 95 of their 102 frames in time, and a fourth started 2.31 s after the heal. What limited the replay is untraced. Only that fault test shows it.

The original end after a refused repair (see `R12-repair-was-refused.md`) and the p99 of 450 ms did not recur.

## Later runs under load

`test_random_overlapping_faults` with seed 1 and no slowdowns failed once in a full run of 1c6c2bf beside other load, with "its repair was refused".
With 21 clusters at once on 32 vCPUs, f0bbb0d and 1c6c2bf each failed 1 of 7 runs, and 0068b4b none of 28. The cause was not traced.
