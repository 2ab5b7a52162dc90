# K8, R6: a small shortage ends far more than its share of the streams (open)

- **Found by** the project's own runs. With every edge at 90%, 67% of the frames stay live. On the virtual clock, the only trunk at 85% of its
  traffic ends all six streams.
- **Cause,** in the second case. The channels that leave the lagging link, or are shed, return over the standby plane, which crosses the
  same trunk. Their replays add load, and the standby needs another 0.5 s to shed them. By then both queues exceed 400 ms.
- **Failed attempts.** No move if the backup source is in the same site: the descendants still repair that way, and a ring then lost six
  streams that it had kept. A smaller share for draining the queue: no change.
- **Not tried.** Putting such a repair on trial at the standby.
- **Test.** `tests/planning/test_shortages.py::test_shortage_of_a_sixth_ends_at_most_a_third_of_the_streams`.
