# OF1: one stall of a publisher raised a lease for a year

**Finder.** An independent tester (a model).

**Symptom.** The only publisher, of 6 Mbit/s, stalled for 4 s. The lease rose from 100 to 1,000 Mbit/s, with a term of 365 days.

**Cause.** The rate that a lease must cover included the classes of temporary rate: backlogs, repairs, resumes, keyframe starts and the speculative rate for a stall.
Only the trunk's capacity bounded those. Without sizes, the lease followed every reservation.

**Fix.** The lease is computed from a second set of requests, without temporary rate. It then bounds every class like a capacity, so a backlog takes the free part and the
optional headroom, and its first part also the join headroom. Speculative rate takes only the free part. Subtracting the temporary classes from the one set was rejected:
they are levels, toward which later classes count. A lease with a term but no sizes has no free part, so it still includes the optional headroom, and at least one channel's rate.
Without that rate, a stall of 2.5 s on a trunk with one channel ended its stream, and the resume was refused.

**Cost.** A backlog behind a nearly full lease passes more slowly, as on a nearly full trunk, and its stream ends if it stays late for 10 s. A lease without sizes and with few channels is up to one channel larger. A release that is overdue still counts, also if it was temporary rate,
because a viewer would otherwise be refused.

**Test.** `test_temporary_rate_uses_only_what_is_leased` in `tests/planning/test_leases.py`.
