# OF1: one stall of a publisher raised a lease for a year

**Finder.** An independent tester (a model).

**Symptom.** The only publisher, of 6 Mbit/s, stalled for 4 s. The lease rose from 100 to 1,000 Mbit/s, with a term of 365 days.

**Cause.** The rate that a lease must cover included the classes of temporary rate: backlogs, repairs, resumes, keyframe starts and the speculative rate for a stall.
Only the trunk's capacity bounded those. Without sizes, the lease followed every reservation.

**Fix.** The lease is computed from a second set of requests, without temporary rate. It then bounds every class like a capacity, so a backlog takes the free part and the
optional headroom, and its first part also the join headroom. Speculative rate takes only the free part. Subtracting the temporary classes from the one set was rejected:
they are levels, toward which later classes count. A lease with a term but no sizes has no free part, so it still includes the optional headroom, and room for three times a channel's rate.
Without that room, a stall of 2.5 s on a trunk with one channel ended its stream. With one channel's rate, a resume after an edge's crash was refused (RC5).

A second tester (RC3) showed that a stall of 4 s still raised a lease: its backlog left a floor for 15 s. Counting a floor only after 20 s was tried and undone: a third tester (LC4) showed that
aligned keyframes were then late for 24 to 50 s without any fault.

**The floor.** A floor omits the frames that the origin paces, but two parts of a backlog counted, each with nearly one ingest time: its start, which fits the envelope and so precedes the catch-up, and the frames since
the catch-up's latest poll. The sender now omits both. If a channel's catch-ups have recurred for 5 s, as a batching publisher's do, their starts count again. Aligned keyframes cause no catch-up, so their floors are as fast as before.
A floor that only uses the lease until its burst recurs was considered and not built: it needs a second floor in each report, and leaves aligned keyframes late for a further interval.
With one channel of 4 Mbit/s and stalls of 0.15 to 4 s, a lease without sizes stays at 16.1 Mbit/s; it rose to 22.2.

**Four channels as five.** A start without any stall raised a lease from 17 to 1,000 Mbit/s. The forecast was suspected, but the cause was the further copy that a blocked join's path gets for 1.5 s.
Its limit assumed that the lease would rise anyway, from a headroom that was sized before the joins. That estimate is deleted: each epoch now computes what the leases must cover, and drops those copies where one would rise.

**Cost.** A backlog behind a nearly full lease passes more slowly, as on a nearly full trunk, and its stream ends if it stays late for 10 s. A lease without sizes and with few channels is up to three channels larger.
A size that is nearly full gets no such room, because the next one can cost ten times as much; that is the known issue RC3. A release that is overdue still counts, also if it was temporary rate,
because a viewer would otherwise be refused.

**Test.** `test_temporary_rate_uses_only_what_is_leased` and `test_floor_raises_a_lease_at_once` in `tests/planning/test_leases.py`, and
`test_backlog_of_a_stall_passes_within_the_lease` and `test_stall_raises_no_nearly_full_lease_and_its_viewer_is_told` in `tests/virtual_time/test_leases.py`.
They replace an expected failure that gave the planner a floor directly, which no backlog now produces.
