# K8, R6: a small shortage ends far more than its share of the streams (partly fixed)

- **Found by** the project's own runs. With every edge at 90%, 67% of the frames stay live. On the virtual clock, the only trunk at 85% of its
  traffic ends all six streams.
- **Cause,** in the second case. The channels that leave the lagging link, or are shed, return over the standby plane, which crosses the
  same trunk. Their replays add load, and the standby needs another 0.5 s to shed them. By then both queues exceed 400 ms.
- **Failed attempts.** No move if the backup source is in the same site: the descendants still repair that way, and a ring then lost six
  streams that it had kept. A smaller share for draining the queue: no change.
- **Fix.** The first move off a trunk takes only the excess. If the link then loses rate, and the node's other links do not gain it, the trunk is shared.
  The gateway tells its standby, which returns those channels and refuses more. Trials now [fail on saturation](K2-new-join-displaces-older-stream.md), so fewer
  shed channels return to be shed again. At 93%, 1 or 2 of six streams end instead of 4 to 9 (with retries).
- **Regression, fixed.** With fewer trials, nodes reported fewer full links, and the planner drained a relay in a general shortage: 61% of the frames were live.
  A link now also counts as full while it cuts messages after a saturation.
- **Cost.** `LagReport` has one more optional field.
- **Second cause.** A lag is as old as the queue is long, so it keeps rising after a relief, and more streams were shed although the load already fitted.
  The capacity also stayed too low for 0.8 s after the standby had returned its share of the trunk. Shedding now waits for bytes that were sent
  after the load fell, and the earlier capacity applies until those samples have expired.

| on the virtual clock | before | after |
| --- | ---: | ---: |
| ends in 12 runs of six streams, only trunk at 92%; 85%; 75% | 18; 35; 58 | 12; 25; 58 |
| every edge at 90%, mean of 16 seeds: pairs ended, of about 147; served throughout | 38; 68% | 34; 71% |

- **Tried and left out,** for edges at 90%, 8 seeds each. None changed the served share by more than its standard error of about 2 points, beside the fix:
  no repair onto a full egress or above a measured peak; at a full ingress, shedding only from lagging links; ending that state when the ingress's rate falls;
  shedding a join at a lag of 50 ms after its trial, at the child or at the sender.
- **Remains.** About 28 pairs end in the first 3 s, because each child of a full relay sheds for itself, in whole channels of about 20% of its link.
  At 75% of the only trunk, the move's replay adds 0.3 s of queue, which makes all streams late. Without a margin for the rate's variation, 2 of 41 throttled
  relays were taken for trunks. In `benchmarks.overload --case edges-throttle`, about 60% of the pairs stay served.
- **Tests.** `test_shortage_of_a_sixth_ends_at_most_a_third_of_the_streams` and the next one, in `tests/planning/test_shortages.py`.
