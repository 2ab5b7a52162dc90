# Detecting a paused or isolated parent

## Problem

A crash resets connections, but a pause or a partition shows only as silence. A short timeout leaves fewer frames to
replay, and so needs less spare rate. It also needs more heartbeats, and it fires falsely on a loaded machine. The
prototype proposed 10 Hz heartbeats on every link and a 500 ms timeout: 3.4 to 4 cores for 300 idle processes, and over 50%
spare for a repair without loss.

## What the timeout buys

`python -m benchmarks.forwarding_failures`: the production cores on a virtual clock, no planner, 10 channels of 2 Mbit/s at
30 fps, a repair over two standby hops. Lost frames per channel / longest stall in ms, worst of 5 seeds.

| timeout | spare 0% | 10% | 25% | 50% | 100% |
| --- | --- | --- | --- | --- | --- |
| (relay killed) | 0 / 79 | 0 / 79 | 0 / 79 | 0 / 79 | 0 / 79 |
| 100 ms | 2.5 / 1,444 | 0 / 565 | 0 / 266 | 0 / 225 | 0 / 224 |
| **200 ms** | 5.2 / 1,348 | 1.7 / 571 | 0 / 324 | 0 / 324 | 0 / 323 |
| 300 ms | 8.2 / 1,247 | 5.2 / 498 | 0 / 423 | 0 / 423 | 0 / 424 |
| 500 ms | 14.1 / 971 | 11.6 / 625 | 8.1 / 625 | 0.2 / 625 | 0 / 626 |

The stall is the timeout plus 125 ms. 500 ms misses the goal of a stall under 500 ms at any spare.

## What it costs

I ran curlew-24 without faults for 45 s on 2 cores, with suspicion disabled, and logged each silence that a check saw.
The table counts the suspicions that each timeout would have raised. One run per row; the cores also ran other work.

| load | longest silence | 100 ms | 150 ms | **200 ms** | 300 ms | 500 ms |
| --- | --- | --- | --- | --- | --- | --- |
| the cluster | 131 ms | 8 | 0 | 0 | 0 | 0 |
| and 8 busy loops | 130 ms | 17 | 0 | 0 | 0 | 0 |
| and 32 busy loops (the run was invalid) | 515 ms | 10,465 | 4,410 | 2,041 | 386 | 1 |
| the same, not counting the node's own stalls | | 10,190 | 4,126 | 1,877 | 341 | 1 |
| the same, timeout extended by its recent stall | | 5,918 | 2,511 | 1,125 | 158 | 0 |

My first two loaded runs measured nothing: the busy loops shared one session, which the scheduler treats as one task.

100 ms fires on a healthy machine, and 200 ms does not until the machine is too loaded to keep the delay bound anyway. I
expected a node's own stalls to explain most false suspicions. They explain 8%, because the stalled process is usually the
peer. Extending the timeout by the node's own recent stall removed another 37%. After this measurement I added the
obvious signal: a suspicion that proves false extends the timeout by that silence, with a half-life of 5 s. Its gain under
load is not measured.

A false suspicion costs a subscription and a few duplicate frames. The suspected parent is kept until the replay is
complete, so it delivers the missing frames itself even if the backup link has no spare.

## Heartbeats

| option | messages per second on a link |
| --- | --- |
| 10 Hz on every link | 10 |
| only on links with subscriptions, and frames count | 0 on a standby link, 0 with video, 10 with only idle or slow channels |
| **the same, and a sparse link announces that it may be silent for 250 ms more** | 0 in all three cases |

So on a link with video the missing periodic frame is the signal, and on an idle channel the missing keepalive is.
A standby link that died silently is found by the first request, one timeout later. Each link with subscriptions also
carries one ping a second, which measures its delay and lets the parent release a dead child.

When a path is lost, a relay that leaves the repair to its children pings its own backup link meanwhile. Without that, a
silent node that was also the backup of three nodes in a chain cost one timeout for each, and 10 frames were lost.

I did not build a timer per channel. A relay that loses its own parent says so at once, so all that a child has to detect
is the silence of a link, and that is faster than the silence of any one channel on it.

## When to give up

A connection was first closed after 2 s of silence. Pauses and isolations of an origin for 1.3 to 1.75 s then broke promise 1
in 5 of 6 runs (ten outages of 0.3 to 1.9 s each): the held backlog came through after the heal, too late for any viewer,
emptied the buckets hop by hop, and caused gaps up to 3 s after the fault. The connection is now closed after 1 s, which
discards that backlog. Likewise a repair that starts over 0.75 s after the detection asks for no replay. After the loss of a
site on 604 nodes, epochs had changed up to 3,000 links each, 25 times a second, and such replays were the likely cause.

A paused origin had a second problem: it stamped the frames that waited in its sockets with the time of the resume, so edges
took them for live. It now backdates them by the stream's frame interval, and does not police them as an excess.

With both changes, 11 of 12 such runs passed (120 outages of 0.25 to 1.8 s); the other had one keyframe of 467 ms at five edges.
The two changes were measured only together. Giving up had a bug of its own: a viewer that resumed afterwards asked for those frames, and the
request stopped at the first hop that had asked before. A viewer's request is now passed on again.

## On real processes

curlew-300 with a tenth of its channels playing, on one 8-core virtual machine; the busiest relay had about 160 pairs below it.
Longest stall in three runs per row, at commit `02483d0`. No frame was lost below the relay. Five of the six runs kept every promise;
one had frames with a delay of up to 546 ms during its first joins, before any fault.

| planners | killed | paused | isolated |
| --- | --- | --- | --- |
| running | 168, 204, 219 ms | 372, 435, 443 ms | 427, 428, 477 ms |
| all paused | 155, 165, 181 ms | 354, 382, 409 ms | 343, 379, 413 ms |

An earlier version, in one run with the planners paused, had 307 ms after a kill and 502 ms after an isolation.

## On a saturated machine

At full load, curlew-300 has had stalls of about 700 ms after a pause, against 250 ms after a kill. I logged every suspicion
in one overloaded run (a tenth of the channels on 5 cores; it broke promises before its first fault). The silence at a suspicion
was 265 ms at the median, 324 ms at p95 and 381 ms at most. The extension for recent stalls was 42, 97 and 143 ms of that.

The longest stall belongs to the slowest of all children, so under load it is about 380 ms plus the time of a repair. Without
any extension, 250 ms plus the repair would only just reach the goal. The same run had suspicions of healthy parents throughout,
which a shorter timeout or finer checks would multiply. So I changed nothing, and the goal of 500 ms holds only while the nodes
get a CPU promptly.

4 of the 258 suspicions took 480 to 550 ms, on video links that had become sparse during an earlier interruption. That slows only
the detection of a second failure within about 2 s.

## A repair that was cancelled too early

The independent check (seed 908) lost frames at two edges after a relay was killed without planners. Their primary parent
repaired its own path 6 ms before the standby granted the first of them, so they cancelled their repairs. The missed frames then
had to cross links with one channel and 0.3 Mbit/s of spare.

An edge without children now keeps its request while frames of the outage are missing. In simulation, with a 3.6 Mbit/s channel
and ten keyframe phases for each round trip on the backup path:

| round trip, ms | runs with a gap, before and after | the leaf's longest stall, s | the relay's, s |
| --- | --- | --- | --- |
| 100 | 2, 0 | 1.37, 0.18 | 0.18 |
| 160 | 2, 0 | 1.28, 0.27 | 0.27 |
| 240 | 10, 0 | 0.83, 0.83 | 0.83 |

My first test used 240 ms and expected recovery in 0.5 s, which the relay itself misses there. My second sampled one instant,
and failed in one phase on a 50 ms limit between two frames. The committed one uses 160 ms and limits every stall to 0.3 s.
At first a relay still cancelled, because a pending request freezes its watermark, which could delay grants below it for a second.
The next independent check (seed 1005) then had stalls of 0.8 to 1.3 s at nine edges. The one that I traced was a site's relay,
and had cancelled as its grant arrived. A relay now waits until its next cycle probe is due, at most 150 ms. More tokens for repairs were not tried; the missed 85 KB were about the whole bucket.
