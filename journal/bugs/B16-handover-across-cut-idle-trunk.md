# B16: a drain handed over across a cut idle trunk, and called the origin safe to stop

- **Found by** an independent tester (a model).
- **Symptom.** `drain` of the origin, 0.5 to 2.5 s after a cut of the backup origin's only trunk to one site, exited 0. The channel then failed back with a gap
  for every viewer, or that site's streams ended if the origin had been stopped.
- **Cause.** An idle trunk is lost about 5 s after its cut, and the successor's routes were tried only in the plan. `drain` did not look at the edges.
- **Fix.** The trial of an offer yields the idle trunks of the successor's trees, which the leader probes until the handover ends (`successor_checks`). An acceptance
  counts only while they pass, and a probe that fails later returns the channel to its origin without a gap. `drain` also waits until each admitted
  edge has reported that it receives from the successor (`SuccessorConfirmations`).
- **Cost.** Up to 100 probes a second during a change of origin. An acceptance that precedes the first probes is repeated one GOP later. `drain` of an origin takes up to one report interval longer.
- **Limit.** A cut within about 0.5 s of a handover's end is a fault of the new tree, and can cause a failover. `drain` then does not exit 0.
- **Tests.** `tests/end_to_end/test_idle_successor_faults.py`, `tests/planning/test_successor_status.py` and `tests/controller/test_successor_checks.py`.
  The last one has a case that is expected to fail: in a ring of 40 sites, a cut 18 trunks from the successor is not found within 2 s of a failover.
