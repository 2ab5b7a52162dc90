# M2: the bill omitted a planner outage

**Found by** an independent tester (a model): 20.1 s of a 20 s pause of both followers were never billed.

**Cause.** A new leader measured the time since the last epoch from its own receipt of that epoch, which is late after a pause or a restart.

**Fix.** A replica adds each entry's duration to the time of the previous one, and uses the receipt only if that is earlier. The leader's
heartbeats carry the last entry's age, for a replica that has no previous time. No wall clock is involved.

**Cost.** 9 bytes in each heartbeat.

**Tests.** tests/end_to_end/test_bill_duration_after_outage.py, and `test_replica_that_catches_up_learns_the_age_of_the_last_epoch` in
tests/consensus/test_service.py.
