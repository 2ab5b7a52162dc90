# Which missing frames a node waits for

Ranges with deadlines have replaced most of these mechanisms: see [overload.md](overload.md).

## Problem

Three of 17 runs of the [independent check](independent-check.md) had a gap of one or two frames, about 1.5 s after an origin
returned. A million simulated schedules had not shown it, because their chaos mode checks order and eventual recovery, but no deadline.

## A simulation with deadlines

`python -m tests.support.forwarding.schedules --outages` plays one or two outages with retrying viewers, and checks each gap and
late frame against the 2 s. Its trees change at random for 0.6 s after each failure and return, far more than the planner's do.

| version | failures on the old code |
| --- | --- |
| 2 Mbit/s, 10% spare, the planner grants every requested rate | 7 of 4,000, all an error of the new check: a leading gap may precede the first frame |
| 2 to 8 Mbit/s, 2 to 55% spare, more tree changes | 1 of 5,000 |
| also no extra rate in half of the schedules | 11 of 4,000. Seed 2357 is the reported defect. |

A fast replay hid the defect, because it finished before the next move.

## Causes and changes

Each row includes the changes above it. The last four ran seeds 0 to 15,999.

| change | reason | failures per 16,000 |
| --- | --- | --- |
| none | | 44, scaled from 4,000 |
| A stream starts only on the newest sequence number that the data plane knows. | A path notice told the data plane of newer frames, but not the feed. The feed took another viewer's replayed frame for the newest and started on it. The data plane awaited only the frames after the notice, so the next move dropped the rest. | 31 |
| A node gives up a hole whose first frame is overdue, and tells its parent. | Each move renewed the repair deadline of a hole that all viewers had skipped. The new parent sent 3 s of old frames before the one that the move required. Requests that had waited in a paused node's socket did the same. | 8 |
| A repair request cancels the earlier ones, and a child sends one when its hole is filled. | A request has no upper end, so the parent went on sending frames that the child had. | 8: two new ones, because it restarted a viewer's replay |
| No cancellation while a viewer's replay is incomplete. | | 7 |

The last two rows gain almost nothing in this count. I kept them because the traces showed fewer duplicate frames after a repair.

My first version of the second change compared a 63-bit sequence number with a float, and looped forever on a sequence number
near 2^63. The link fuzzer found it.

## What remains

Six of the seven have no extra rate and at most 12% spare. In those that I traced, a repair had emptied the link's bucket, and the next
keyframe waited for tokens or was demoted. The seventh is one frame of 427 ms during three moves in 0.2 s.

Unseen seeds are worse: 33 of the 32,000 from seed 100,000 fail, twice the rate of those that I worked on. None of them has extra
rate, and 30 have at most 14% spare. Five of the six that I traced fit a keyframe or a move on an empty bucket. In seed 129765,
a hole that was not yet overdue still delayed a move.

| option | why not |
| --- | --- |
| Repairs leave a whole keyframe's tokens. | Not built. It would lose frames after an ordinary relay kill on thin links, which is the more common case. |
| A request lists ranges instead of one sequence number. | Not built. It would remove the duplicates between two holes, but needs per-hole deadlines at every ancestor. |

## Other findings of the same campaign

| seed | symptom | cause and fix |
| --- | --- | --- |
| 1005 | `unreachable` for a feasible request | The request had waited 1.63 s for capacity without planners. The grant came 21 ms before its timeout and erased the reason. The reason now holds until data is due. |
| 2002 | No record for 0.53 s on an idle channel | The grant of a move overtook a keepalive, which then counted as a duplicate. The grant now delivers it. |
| 2102 | `no_keyframe` after a heal | Only grants named the latest keyframe, and this subscription had outlived the outage. Path notices now name it too. |
| 16 (project's checker) | Served 2.4 s after a heal | The age of `after` came from the declared frame rate, and the run played half of it. It now comes from the measured rate. |
