# K3: a repair waited for a parent that the node itself had excluded

- **Found by** an independent reviewer (a model), by reading. On the virtual clock, two paths of one edge were throttled to 40% for 0.7 to 1.2 s.
  10 of its 12 streams ended after the capacity had returned.
- **Cause.** With two short paths, overload control vetoes a detour to the backup parent. That parent stayed the first choice, so the
  primary parent was never asked again.
- **Fix.** After a veto, a repair considers its other parents, each with the same check. No stream ends at 40%. At 20%, 2 or 3 end instead of 11.
- **Test.** `tests/node/forwarding/test_vetoed_parents.py`.

## Streams stayed on a moderately throttled relay

In 8 of 41 random throttles of a gateway, other edges had late frames, gaps or ends after 2 s. None has now.

| cause | fix |
| --- | --- |
| A relay with over half of its ingress left shed its least watched channels one by one, and kept the most watched behind the queue. | Once it has shed an older stream, or has been short for 0.8 s, its children leave. |
| The lags of its ingress and egress added up to late keyframes while each was below 120 ms. | A shortage with over 50 ms of lag moves channels after 0.8 s. |
| In a shared FIFO queue, a thin link's segments were over 200 ms apart, and each pause reset its lag. | The lag holds through a pause of up to 0.4 s. |

The first two apply only if the path has carried more before. Under growing demand they sent children to standbys that were full too.
Shedding by the second rule was undone: it ended streams at an excess of 0.1%. The 300-node run was not repeated.

**Cost.** More moves. **Tests.** `test_streams_leave_a_moderately_throttled_relay_within_two_seconds`, `test_throttled_relay_ends_no_stream_that_has_another_path`.
