# XF3: a lease rose far above its trunk's capacity

**Finder.** An independent tester (a model).

**Symptom.** With `capacity_mbps` and `committed_mbps` both 25, SIGTERM of one edge leased 1,000 Mbit/s for 365 days. No reservation could use that.

**Cause.** The requests are divided within the capacity, but the rate that a lease must cover also has the reservations whose release is overdue.
A lost relay's reservation and its successor's request then sum to more than the capacity, although the successor's raise waits for the release.

**Fix.** The rate that a lease must cover is at most the capacity, as it already was in the planner's estimates. No reservation changes.
With ample capacity the same sum still raised the lease, which was [XF2](XF1-XF2-brief-demand-raises-lease.md).

**Test.** `test_lost_relay_raises_no_lease_above_the_capacity` in `tests/planning/test_leases.py`.
