# YA1: a refused viewer took the capacity of a resuming one

- **Found by** an independent tester (a model).
- **Symptom.** An edge behind a full trunk got SIGTERM. Its viewer resumed after 0.1 s and was refused for good, because a refused viewer of another channel had been served.
- **Wrong guess.** The planner's hold seemed to miss stopping edges. A trace of the epochs showed that the nodes had admitted the other viewer before the planner acted.
  A refusal binds only its own edge, and that viewer had retried at another one.
- **Causes.** In virtual time, with retries after 0.02 s and resumes after 0.3 s, SIGKILL failed too: 6 of 6 layouts and signals.

| cause | fix |
| --- | --- |
| The relay in the same site dropped the channel with its last child, which freed the trunk's link. | If a child in its site closes the connection, a relay keeps a healthy subscription for `RETRY_GRACE_S`. |
| The epoch of the loss turned the freed rate into join headroom, which the hold did not limit. | If the plan has refused a pair for capacity, `Precedence.lower_join_limits` leaves no join headroom on nearly full resources for the 2 s of the hold. The planner then decides, and exempts the resumes. |
| A stopping edge unsubscribed, and answered probes after its control connection had closed. Its verdict took 1.6 s. | It closes its links together with that connection, as a crash does. |
| After a worker's failure, and after the departure of an invited viewer, the edge dropped the channel at once. | It keeps the channel for the same time. |

- **Result.** All 6 pass, and the resumes take 0.33 to 0.73 s. The fixes were not measured separately.
- **Cost.** A relay carries a dead edge's channels for 0.5 s longer. On a network that refuses requests, joins on nearly full resources wait for an epoch for 2 s.
  If the planners fail in that time, those resources have no join headroom until they return. No reservation changes.
- **Not done.** Without an earlier refusal, the join limits stay. Lowering them after every loss of an edge would take the join headroom from each nearly full network whose planners fail with the edge.
  A first request 0.02, 0.1 or 0.2 s after the stop of a gateway took nothing in virtual time, but no rule excludes that.
- **Search.** With only `kill`, `terminate`, `pause` and `isolate`, the same 4 of the seeds 8101 to 8140 fail before and after, together with the third fix of K20.
- **Tests.** `tests/virtual_time/test_resume_on_full_trunk.py`, and those named `test_channel_keeps_its_capacity_for_...` in `tests/node/workers/test_pool.py` and `tests/node/output/test_steering.py`.
