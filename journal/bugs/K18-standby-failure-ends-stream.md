# K18, C4: a standby's failure without planners ends a stream

Found by the project's own runs.

**Symptom.** One of 120 seeded cases ended a stream while all join headroom was in use. The suite ran only passing cases (C4), and now has that seed.

**Cause.** The deputy had exact copies of the standby's two feeds, but divided the channels differently, so a large one fitted
neither.

**Fix.** The copy of a local feed holds one more channel. Local links are the cheap ones, and the deputy asks them first. All of
600 cases pass.

**Cost.** 0.1% of curlew's bill, and 1.1% of curlew-300's.

**Test.** `tests/planning/test_planner_outage.py::test_standby_failure_after_any_number_of_cold_joins_ends_no_stream`, seed 11

**Open after that.** [Z1](Z1-deputy-spare-beside-joins.md) fixed two further cases. One of 450 with large keyframes remains: the deputy repairs
one of its own channels from the origin, its primary parent, and so takes the spare for a channel that only the origin has.
`test_standby_failure_ends_no_stream_with_large_keyframes` has it as seed 51. That seed passed with the smaller headroom of the earlier plan.
Asking local sources before the origin did not fix it.

## Second fix

**Cause.** In seed 51, a repair reached the deputy while its join of that channel was pending. The origin refused the join at the join limit,
and the deputy counted that refusal against the repair, which may use the failure spare. It asked a local relay instead. That request held the
relay's spare, so another channel went to the origin and took the spare there.

**Fix.** A join's refusal for capacity does not exclude that parent for a repair. Seed 51 passes. This race was not run on real processes.

**Cost.** One more round trip if the parent refuses the repair too.
