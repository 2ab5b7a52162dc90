# F1: a publisher's backlog loses confirmed frames

Found by an independent tester (a model). Eight publishers stalled for 3 s on nearly empty trunks, and 16 viewers lost over 700 frames that the origin had counted.

**Cause.** The origin numbered every frame at once. Four places could then discard it without a fault:

| place | now |
| --- | --- |
| The policer demoted it, and the request for it expired after 1.3 s. | It waits at the origin, without a number. |
| A link dropped its whole backlog. | Only after a fault ([F9](F9-simultaneous-start-loses-keyframes.md)). |
| The edge's gap timer gave up on the hole that either had left. | Neither leaves a hole. |
| A link with a backlog of 3 s and 4 MiB is closed. | Unchanged; the origin no longer sends such a burst. |

**Fix.** Frames above the envelope wait in `forwarding/pacing.py`, and leave at the mean rate plus the least spare rate of the channel's
tree. Keepalives carry the origin's request down, so all links ask the planner at once, and `UpdateDemand` carries the spare rate up.
Both are trailing fields, so the link protocol keeps its version. A queue on each link was not built: edges would have to tell its
delay from a fault's, and a move would lose what it holds.

**Failed attempts.** Using the whole granted rate overran a link whose socket had less, and ended other channels' streams in 36 of 400
schedules; a link that lags now reports no spare. With the request queued behind the first frames, a large keyframe took 25 ms longer.

**Cost.** The slowest link sets the pace for all viewers of the channel, also new ones: 1 s of backlog takes 20 s at 5% spare.
`origin_time_us` of such a frame is the end of its wait, so delay metrics omit the wait. After 10 s, the streams behind that link end.
[Q1](Q1-full-link-delays-all-viewers.md) limits this cost.

**Tests.** `tests/node/forwarding/test_pacing.py`. The chaos schedules required that excess frames be discarded so that a viewer is live within 2 s.
After such an excess they now count those 2 s from the numbering; the 8 s limit still counts from the publisher.
