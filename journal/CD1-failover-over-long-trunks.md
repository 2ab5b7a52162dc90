# CD1: an origin failover ends the streams behind long trunks (open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After a pause of the origin, a viewer 150 ms from the backup origin got `end`. After a kill, 300 ms showed it (PUB-13, ORDER-7).
- **Cause.** The successor's link exists only from the failover's epoch, and takes five times its delay until its first grant.
- **Not tried.** The early links of [CD4](CD4-handover-to-distant-successor-ends-streams.md) need an epoch before the change. Permanent ones would be billed,
  although a standby costs nothing (PUB-15). An epoch at the first missed ping would gain about 0.4 s after a pause, but could delay the failover's own epoch.
- **Test.** `test_failover_ends_no_stream` in `tests/end_to_end/test_distant_successor.py`, as an expected failure.
