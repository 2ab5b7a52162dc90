# B15: a publisher's stall failed over to an origin that had been silent for seconds

- **Found by** an independent tester (a model).
- **Symptom.** The backup origin was isolated, and 2.5 or 5 s later the main publisher stalled for 0.9 s. The channel moved there and back: 4 to 6 of 6
  streams ended, and 66 frames were lost.
- **Cause.** No child suspects an idle origin, so it is lost only after about 7 s. Until then, its last report counted as a publisher that stands by.
- **Fix.** The leader pings both origins of each channel with a `backup_origin` (`successor_checks`). While a ping is overdue, a silent channel does not move to that origin.
- **Rejected.** The active origin's own view of its peer: two origins that cannot reach each other must still fail over. An acceptance, as in a handover, adds an epoch to each failover.
- **Cost.** Ten pings a second for each such origin. A failover waits for nothing new while they are answered.
- **Limit.** A backup that falls silent within about 0.4 s of the decision is still chosen. A ping after the publisher's silence would add a round trip to each
  failover, and only shorten that window, because the backup can fail just after its answer. It was not built. The case is an expected failure.
- **Tests.** `tests/end_to_end/test_idle_successor_faults.py`, `tests/planning/test_successor_status.py` and `tests/controller/test_successor_checks.py`.
