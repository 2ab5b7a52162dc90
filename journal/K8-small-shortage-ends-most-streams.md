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
- **Remains.** The move's replay adds up to 0.3 s of queue, so at 85% still 2 to 6 streams end. Without a margin for the rate's variation, 2 of 41 throttled
  relays were taken for trunks. In `benchmarks.overload --case edges-throttle`, about 60% of the pairs stay served.
- **Test.** `tests/planning/test_shortages.py::test_shortage_of_a_sixth_ends_at_most_a_third_of_the_streams`.
