# Q1: one full link kept all viewers of a channel late

Found by an independent tester (a model), as a regression from the fix of [F1](F1-publisher-backlog-loses-frames.md). A 2 Mbit/s channel had one viewer behind
a trunk of 2.12 Mbit/s and one behind 1 Gbit/s. After a publisher's stall of 1.5 s, both were late for 21 s, without an `end`.

**Cause.** The origin sent a backlog at the least spare rate of the tree. It stamped a frame when it left, so no metric showed the wait.

**First attempt.** After 1 s behind a full link, the origin sent the backlog as a replay, which ended the streams there. A shorter backlog still delayed
all viewers (6 s after a stall of 0.7 s), and so did one that no path could carry in 1 s.

**Fix.** The origin sends at the rate of the widest path, and each subscription has a queue (`recovery/paced_subscriptions.py`). `origin_time_us` is the arrival
again. A notice, in trailing fields of `Keepalive`, tells the edge which part of the delay is pacing.

**Failed attempts.**

| design | result |
| --- | --- |
| A node that is behind does not move. | It stayed on a full link although the plan had a wider one. It now names its next frame in `Subscribe`. |
| It moves at any time. | Each move restarted a frame of 1.4 MB, and the stream ended (1 of 300 schedules). |
| The spare rate ignores the new queues. | The origin overran the longest of several queues, which was abandoned (1 of 24). |
| Every edge that is behind refuses new viewers. | The chaos schedules require a start within 2 s, and a publisher may delay its own frames. |

**Cost.** During a catch-up, every node handles the channel's frames once more for each child, and a node with a backlog wakes every 5 ms. A move to a parent that is
behind waits. A repair through a standby that is over 1 s behind fails, and the stream ends. Edges of release 679ea37 take a long catch-up for a fault.

**Second fix.** An edge refuses new viewers while its backlog *stands*: the wait exceeds the bound, and has changed by under 0.25 s in 1 s
(`viewers/standing_backlog.py`). A resume is still served, and so is a viewer at an edge without a running stream, whose retries would keep the late subscription.
On real processes, a viewer that came 4 s after a takeover had been 0.5 to 1.1 s late for over 10 s. The cost is availability: it is now refused that long, and `/v1/watch` tries no other edge.

**What remains.** A link with the spare share s needs b / s for a backlog of b seconds: 20 s for 1 s at 5%. Until then its viewers are late or ended,
because a gap without a fault is not allowed. A new viewer shares the edge's subscription, for which the link has no second copy. It is late if it comes in the first second, or while the delay changes faster.

**Tests.** `test_paced_subscriptions.py`, `test_pacing.py::test_documented_stall_is_on_time_before_a_full_link`, `tests/end_to_end/test_stall_beside_full_trunk.py`.
The chaos schedules require new viewers to be live within 2 s, which 52 of the first 4,000 miss, and `test_simulation.py` expects of six seeds.
With `--allow-backlog`, a channel that has exceeded its envelope also gets the time that the planned links need for its queues. Then none of 12,000 fails.
