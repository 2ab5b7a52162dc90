# Moves end by acknowledgement (J3, J4, D5, DC3)

**Problem.** Over the kernel's TCP, a drain made streams late: every channel left its parent at the grant, before an idle connection had its rate.
The planner assumed overlaps of 0.4, 0.5, 0.8 or 1.5 s. Behind a full trunk, a *cutover* made children drop their parents and repair.

## Nodes

| option | result |
| --- | --- |
| 5a5796e: switch at the grant, and keep the old parent until both streams are contiguous | Four drains behind trunks of 40 ms, 8 channels of 5 Mbit/s, BBR: 90 late frames, at most 557 ms. |
| Keep that old parent for longer | Not built. A shorter path still shows a hole to every descendant, which cannot tell it from an outage's (D5). |
| **Hold the new path's messages until it has kept up, and at most double a link's load in each round** | 0 late frames, at most 264 ms. The two parts were not measured separately. |

Failed on the way:

- Holding while the old path had a hole, or exceeded the delay bound, delayed frames by 0.45 s and ended a stream. An impaired old path now ends the wait.
- A fixed least wait of 0.1 s slowed moves on local networks for nothing. An unlimited round trip of the whole path took over 1.6 s on a path of 0.5 s.

## Full trunks

`python -m benchmarks.stopping_relays 0 64`, the seeds used in development. No variant lost a frame.

| option | stops with a late frame | over 10 s | median |
| --- | ---: | ---: | ---: |
| 5a5796e: cutovers | 20 | 4 | 3.1 s |
| transfers, whose frames wait in the link's own queue | 0 | 8 | 3.1 s |
| **transfers with a queue of their own, batches sized for an election, and a report when a relay releases a channel** | 1 (0.41 s) | 5 | 2.7 s |

On 48 new seeds from 5000, 5a5796e had a late frame in 15 of the 46 stops whose load it served, and 4 took over 10 s. Now it is 4 of 48 (at most 0.68 s), and 5.
Those four have keyframes of ten times the mean size and a tenth of a channel to spare, and remain listed as J4.

The second option got stuck in a test: a new link had 0.5 of the 6 Mbit/s that it had admitted, and no child switched within 2 s. The probable cause is that
answers and watermarks waited behind frames. In a planner outage, it also ended the streams of the link's other channels.
Keeping room for one largest channel on every trunk was not built, because it refuses feasible joins.

**J3.** An edge has no stop timeout any more, so a long stop loses nothing. With room for one copy, a step takes about 0.5 s instead of 0.35 s.

**J4.** Small channels outlast 3 s without a planner, and one of 3 Mbit/s outlasts 0.8 s and a new leader. The rest is a limit. Let a trunk have the spare `s`,
below the channel's rate `r`, and let one link carry the channel at a time.

1. Reservations fit the trunk in every epoch, so the epoch E that gives the new link `r` takes at least `r - s` from the old one.
2. The byte limit holds in the latest saved epoch, so the old sender must have given up that rate before E is saved.
3. Without a planner, it cannot know whether E was saved, so it cannot take the rate back. The new sender has only `s` until it adopts E.

So an outage that starts between the old sender's report and E leaves `r - s` uncarried, and one that outlasts the buckets and queues ends a stream.
Splitting a channel's frames over both links would avoid that, and was not built.

## Planner

An overlap ends when its node reports the epoch and another parent. That replaced four durations, the evacuation's three timers and two of three packers.
`simulate curlew-300 --video vbr` bills 1,018.64 instead of 1,018.57. The simulator's nodes acknowledge at once, so it understates the overlap.

Not done: one queue for all callers. `relief`, `reconciliation` and `unadmitted_pairs` remain, and so do K10 and A9. A transfer for a new viewer
would expose admitted ones to the limit above.

## D5

A move shows no hole unless its old path has a fault, so a reordered frame no longer inherits an outage's gap deadline. The other half stays open: beside another
cluster on 4 CPUs, the throttled ring ended one stream in 2 of 4 runs on real processes, and had no gap. In one of them, the edge cancelled a nearly prepared move when its backup
parent lost the path. It now keeps that move; the gain of that was not measured. On virtual time, the ring passes at 1 and 4 times the CPU time, as it did before,
and ends streams at 30 times with 10 ms of jitter.
