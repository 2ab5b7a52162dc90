# YF1, YF2: a deferred rise of a lease failed viewers during a planner outage

**Finder.** An independent tester (a model). Both were regressions of the fix of [XF1 and XF2](XF1-XF2-brief-demand-raises-lease.md).

## YF1: no failure spare after an edge's restart

**Symptom.** Three edges watch six channels of 2 Mbit/s, and require 22.6 Mbit/s of a lease of 23 with a term. After one edge's restart, 12 of 18 pairs stayed unprotected for 40 to 60 s. A crash without planners then ended streams at a healthy edge.

**Cause.** The returned edge relayed nothing, so the other relay had all channels, which doubled the failure spare. That excess stayed deferred, and only a full plan could move the relays.

**Fix.** 2 s after a return, the channels on a trunk with such an excess choose their relays again, up to 1,000 branches. Their overlaps may use the rate of the headroom, but not exceed the lease.
If the served rate and the failure spare still exceed the lease 2 s later, it rises. Join headroom alone stays deferred, because the resumed viewers inflate its forecast.

| 5 s after the return | unprotected pairs | lease, Mbit/s |
| --- | ---: | ---: |
| before | 12 | 23 |
| only the rise | 0 | 1,000 |
| with the new choice of relays | 0 | 23 |

**Cost.** Up to 1,000 branches move beyond the move limit for each return, and only behind an exceeded lease. A lease rises if that does not suffice, or if one node returns while the one that caused the excess is still out.
While an edge is out, the spare stays deferred, which U19 lists. With real processes, the rolling restart, drain and pause of XF2 still leave the lease at 25 (one run each).
Seeds 8101 to 8140 with nearly full leases, as in XF2, fail in the same 9 seeds as after that fix. The parent commit ran the 8 seeds that differed at all: it has the same violations, and three of them lease 4 to 16 Mbit/s less (28 of 6,476 in all).

**Test.** `test_returned_edge_restores_the_failure_spare_within_the_lease` and `test_failure_spare_that_exceeds_the_lease_after_a_recovery_raises_it` in `tests/planning/test_leases.py`.

## YF2: `no_publisher` for a live channel

**Symptom.** Viewers waited for publishers behind a full lease, and at another site without any lease. The planners paused and the second site's publishers started, but its edge answered `no_publisher` for the whole outage.

**Cause.** One exceeded lease withdrew the waiting pairs of the whole network, and only an epoch ends their refusal.

**Fix.** Only the pairs whose route enters the target site of an exceeded trunk are withdrawn. Those still keep their refusal during a planner outage, so YF2 has a row in the known issues.

**Cost.** A waiting pair whose backup path alone passes through that site is no longer withdrawn, so its failure spare can raise the lease. That was not measured.

**Test.** `test_full_lease_withdraws_only_the_waiting_pairs_behind_it`, and the expected failure `test_viewers_who_wait_behind_a_full_lease_get_no_planned_no_publisher`.
