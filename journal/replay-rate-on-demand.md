# Link rate for replays, on demand

The requests described here now have a budget, and last only while frames wait: see [overload.md](overload.md).

## Problem

`after=` and `start=keyframe` at an edge that does not carry the channel need up to 3 s of old frames from upstream.
Replay has low priority, and the design assumed that links have some spare. `benchmarks/first_keyframe.py` showed gaps
in runs without faults. The links' status showed why: on most paths one link had a rate equal to its requirement, such
as 1.15 and 1.15 Mbit/s. With a margin of 0.5%, a replay of 2 s takes 400 s.

## Options

1. **Standing spare.** Replaying 2 s within 0.5 s needs four times the channel's rate on every link that could carry
   it, billed all the time. Not built: it would multiply the reservation of every thin link for an event of 0.5 s.
2. **No replay; wait for the next keyframe.** Up to 2 s, against a target of 1 s, and no help for `after=`.
3. **Raise the channel's envelope for a moment.** It would resize the whole tree, not only the path to one edge.
4. **The sender asks for the rate**, and the planner grants it after all other headroom, outside the 30 s lease. The
   replay request passes every hop at once, so all links of the path are raised in the same epoch. Chosen.

A sender asks for enough to finish in 350 ms, only if its spare is smaller, and withdraws the request after 1.5 s. The
planner keeps no timer: the rate lasts as long as the report names it.

## Result

curlew-24, six channels, joins at cold edges; single runs on a loaded machine. Times are to the first live frame.

| | `start=keyframe`: p50, max | failures | `after` 2 s old: p50, max | failures |
| --- | --- | --- | --- | --- |
| first version | 614, 3,788 ms | 3 gaps and 2 refusals in 50 | 1,892, 4,644 ms | 29 gaps in 50 |
| start only when the replay will complete | 895, 1,902 ms | 3 refusals in 20 | 1,760, 2,671 ms | 14 gaps in 20 |
| and rate on demand | 331, 835 ms | 0 in 50 | 437, 703 ms | 0 in 50 |

The cost is two or three epochs per burst of replays, and nothing in the steady state. Without a planner majority, or
on a full trunk, a replay has only the standing spare, and the viewer gets what the second row shows.

The same request now drains standing backlogs, and carries frames that an origin demoted: see
[envelopes.md](envelopes.md).

## A shorter target

With 350 ms, the epoch and the path, a publisher's burst after a stall of 0.5 s could not be on time. One run of each, side
by side on 8 loaded vCPUs:

| target | `start=keyframe`: p50, p99 | `after` 2 s old: p50, p99 | stalling publisher: p99, keyframes, worst |
| --- | --- | --- | --- |
| 350 ms | 373, 744 ms | 468, 741 ms | 351, 288, 531 ms |
| 150 ms | 299, 617 ms | 285, 617 ms | 264, 238, 299 ms |

The second row has two more changes, which I did not separate. A sender did not ask for rate if its limit still included
the grant for an earlier replay, and then lost that rate halfway; it now asks when the limit falls. And a join on the backup
plane no longer moves to its primary parent in the middle of a viewer's replay. The cost is a temporary reservation 2.3 times as large.

One resumption on curlew-300 was refused with 66 of 67 frames. A relay lowers a `ReplayLimit` to the first frame that it still
has to send, and never sent the real limit afterwards, so the edge waited for an expired frame. That explanation fits the event log
and is reproduced in a test; the log itself does not name the frame.
