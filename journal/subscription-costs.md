# What a join, a repair and a move cost between nodes

## Problem

A join took 3 to 5 ms of CPU time, and a standby 1.3 ms for a channel with two children, so [one pause](update-queue.md) of a busy edge still ended streams.
The aims were 1 ms for a join, and half of that for a repaired pair. The profiles were flat: an update made about 75 calls, most of which found nothing to do.

Counters on real processes (5 edges, 3,300 pairs) showed 7 updates and 0.8 refusals for each join of a cold start. A lost pair costs two subscriptions,
because it is repaired at the standby and then moves to the new primary parent.

## Method

`python -m benchmarks.subscription_costs` runs cores and feeds in one process, each on its own simulated CPU. The host's speed varied by a third, so single changes
are compared by *work*: bytecodes plus 12 for each call, counted with `sys.settrace` at `time_scale=0`, with 150 channels and two leaves. A thousand took about 13 µs.

## Results

CPU time in µs for a pair, summed over the gateway, the relays and the leaves, in three runs of each version side by side. The second column includes cheaper feeds and polls from other changes.

| | 58d72207 | 9ef51577 |
| --- | --- | --- |
| join through three hops, 5 frames a second | 845, 686, 922 | 628, 525, 795 |
| repair | 1,440, 1,328, 1,291 | 844, 851, 757 |
| move | 888, 1,016, 1,218 | 636, 613, 711 |
| join, 30 frames a second | 971, 1,018, 1,370 | 652, 708, 1,054 |
| repair | 2,505, 2,757, 1,829 | 1,194, 897, 1,056 |
| move | 1,110, 1,577, 1,151 | 658, 668, 571 |

Each change's own gain, in thousands of work for a channel at 5 frames a second. The first row compares two versions with 300 channels, and the others switch one change off.

| change | where | without | with |
| --- | --- | ---: | ---: |
| A subscription stores its health; an update skips the parts that have no state; slots grow in steps; a link lists its recent repairs | a relay's join; a standby's repair | 26.0; 56.1 | 22.6; 50.3 |
| An epoch polls a channel only if it can help it | a leaf's repair, with 14 epochs | 63.5 | 38.0 |
| A deferral changes the channel's queues without an update | a standby's repair | 45.4 | 39.3 |
| A move's grant, frames and timers only check its progress | a leaf's move; the same at 30 frames a second | 26.2; 44.3 | 21.2; 33.3 |

The first row changed no byte of 326 simulated schedules. Not measured separately: the clock offsets in the grant, shorter loops for replayed frames,
no timer during a requested replay, no update for a measured delay without children, and dropping a move's held duplicates unparsed.

## A bounded search

With all pairs, an edge has about 110 incoming links. In an overload, 11.5% of the median edge's samples listed parents. A repair that its own node held back
sorted and sized every link once for each link, at every check, and each relay that it asked began its own repair. The list is now made once and lazily. It has at most four
local fallbacks and four links with free rate, and a busy node does not search. **Cost:** without planners, a path through only a fifth such link is not found.
The gain at full size was not measured.

## Not kept

| option | reason |
| --- | --- |
| A replayed frame bypasses the queue and the deferral while the bucket is half full (81e78f62). | It saved 8 to 10% of a standby's work with ample tokens, and 1 to 2% on a link with twice its load, where a burst of repairs empties the bucket. No CPU time measurement showed it. |
| A join asks its backup first if the node's own load shows the primary link at its join limit (81e78f62). | With the other changes, a cold start's refusals fell from 2,661 to 1,224, and its updates from 23,900 to 15,300, in one run each. But two cases of `test_shortages.py` then ended a stream; the cause was not traced. Seed 64 of `test_reconciliation.py` failed too, only because a viewer's resumes are refused until 0.12 s before its check. |
| One message for a link's channels | Not built. Parsing is about a tenth of a subscription's work. The rest is each channel's admission, grant and ranges. |
| Replays as ranges | Not built. The queue sends the oldest frame of all streams first, and the feed's work for a replayed frame is as large as the sender's. |

## What stands in the way

With 18 edges and a pause of 1 s, three seeds at 45531ee7 ended 165, 0 and 390 streams, against 476 to 1,547 before. That commit also has cheaper requests and polls.

A repair still costs more than a join, and not half. It is a join at the standby plus the replay, and a move follows it. A subscription takes two updates at each end and one for its close,
which is about two thirds of the updates after a pause. Fewer need a plan that adopts the repaired route, or state in arrays that compiled code updates.
