# A backlog on a link without spare

Ranges with deadlines have replaced most of these mechanisms: see [overload.md](overload.md).

## Problem

The first 300-node run had no fault, and yet a median delay of 359 ms and a p99 of 1.4 s. 15 s later the p99 was still
1,067 ms. One 300 ms CPU stall during the first joins had left a backlog on many links. A link reserved at 1.005 times its
mean rate needs 200 s to drain 1 s, and its bucket forgets all but 50 ms + 64 KiB of an idle period. The same happened after
a short isolation of an origin: a channel stayed 1.2 s late. The cheaper the plan, the worse this gets.

## Options

| option | cost | result |
| --- | --- | --- |
| Standing margin | 10% on the whole bill drains 300 ms in 3 s | Too slow for the price. Not built. |
| Drop the backlog | a gap without a fault | Breaks promise 1. Not built. |
| Rate on demand, each link for itself | an epoch per hop | The drained backlog forms again on the next hop, so six hops take six rounds of detection and planning. Not built. |
| **Rate on demand, announced down the tree** | one `CatchUp` message per subscription below the link | All hops ask in the same epoch. |
| **Demote a backlog that is over 200 ms late** | a gap if no rate arrives | New frames are live at once, also without a planner. The old frames are late in any case. |

The request is the one that [replays use](replay-rate-on-demand.md). `CatchUp` has to overtake the backlog that it announces,
so it is the only message that leaves the link's FIFO order.

An empty bucket without a backlog is the same problem in a form that is harder to see: each keyframe is late by the missing
burst allowance. A bucket that has not been nearly full for 2.5 s therefore asks for rate too.

The threshold for demotion was first 400 ms. A viewer waits for frames in order, so demotion does not change its delay while
rate arrives, and without rate a smaller backlog still breaks the bound on a long path. Lowering it exposed an error:
a backlog that is demoted in several small steps was announced only by its latest step, the descendants asked for too little,
and frames were lost although a planner was running. The announcement is now cumulative.

On a thin link a single keyframe behind an empty bucket takes over 200 ms, so the threshold is at least 1.25 times the
time of the link's keyframes. Adding that time to the threshold instead left a standing delay of 400 ms on four channels.

## Result

In simulation, five hops without spare and a 0.8 s pause of the first relay: with a planner no frame is lost and the delay
is under 200 ms within 2 s; without one there is one gap, and the delay is under 400 ms
(`test_viewer_is_live_again_after_a_stall_on_links_without_spare`). Over pauses of 0.15 to 1.2 s and links of 1, 4 and
20 channels, all 30 cases are live within 1.8 s. One had a second gap at 3.7 s, from an emptied bucket, until
[silent connections were closed after 1 s](silent-failures.md). On 300 real nodes the next run had no gap and no
standing delay; 18 pairs still had a late keyframe, for [another reason](tick-batching.md). That run also had full buckets on
new links, so the two gains were not measured separately there.

## Second round: keep the burst out of the buckets

Traces of random faults without a planner showed that the remedies above came too late: the tokens were already spent.

| trace | cause | change |
| --- | --- | --- |
| A keyframe 536 ms late, 3.3 s after a kill | The repair's replay emptied the bucket of a link with 3% spare. | A repair leaves the typical keyframe backlog, less what the spare refills within 2 s of the failure. My first rule left every keyframe and 100 ms of jitter. It cost a frame and a 1.1 s stall after a kill, on a backup link that a join had filled. A missed keyframe then still crawled, so it may use the tokens that are left for it. |
| Gaps in channels that no fault touched | An origin was isolated for 0.95 s. Its burst passed a relay as live frames, and the backlog that was then demoted held every channel of the link. | The first node behind a silence, and a resumed origin, forward the late frames at low priority and announce them at once. In simulation the other channel then keeps every frame, within 150 ms. |

Policing each channel with a token bucket at every relay would keep the oldest frames live and demote the newest, and
would be on the hot path. The rule by origin time costs nothing until a silence.

My first threshold was 0.2 s of silence. A busy host stalls that long without any fault. The demoted frames then waited
up to 0.7 s for the planner, and a 300-node run had three gaps. The threshold is now 0.4 s, above which the frames are late in any
case. So a fault of 0.2 to 0.4 s without a planner can still delay the other channels of a link without spare.

Low-priority frames may now also use the tokens that no keyframe needs. On a thin link that is about half of the bucket.

A delay of 150 ms before the origin, 0.6 s before a keyframe, was followed by a keyframe that took 1.3 s during a planner outage.
The origin tolerated 100 ms of jitter and refills at the envelope's rate, so such a delay makes the next keyframe an excess frame.
It now tolerates 200 ms. I inferred this cause from the record and reproduced it in a test.
