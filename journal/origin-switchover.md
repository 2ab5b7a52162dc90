# A change of origin without an epoch in its pause

## Problem

In 5a5796e one epoch stopped the old origin, and a second one started its successor. The viewers waited for the second, so its latency
was their pause. A slow one gave a late GOP ([K24](bugs/K24-late-gop-after-handover.md)), a longer pause ([DF6](bugs/DF6-handover-pause-after-slow-epoch.md)) or a gap
([DA3](bugs/DA3-slow-disks-cause-a-gap-in-a-drain.md)), and a lost majority stopped the channel ([B5](bugs/B5-interrupted-handover.md)). Deferrals, keyframe polls,
cancellations and fences each moved one threshold. SIGTERM did not use the handover at all.

## Options

| design | decision |
| --- | --- |
| The first epoch keeps the old routes, and adds the successor's tree. | Not built. It needs a third plane in the plan format and the planner's tables. Without a second epoch, the new tree would have no backup routes or headroom. |
| Nodes subscribe to both trees before the switch. | Not built. The trees can use a trunk in opposite directions, so their union has a loop. |
| The successor asks only when its keyframe has arrived. | Kept as the fallback for unpredictable keyframes. That keyframe waits for a round trip and two paths, and links are sized so that it may use the whole slack itself. |
| **The first epoch has the successor's routes. Nodes remember their former parents.** | Chosen. Leases and two-phase reservations already keep the former tree's limits, so a new leader needs no further state. |

## Protocol

Epoch *E* assigns the channel to the successor *B*, and names the predecessor *A* and the epoch *P* of its assignment. A process *waits* if it held exactly (*A*, *P*) when it adopted that.

| process | event while it waits | action |
| --- | --- | --- |
| *B* | its tree is ready, and its keyframe is one lead away; or a repair reaches it | asks *A* to stop |
| *A* | that request; the switchover is urgent; the channel has no publisher, or had no child in *E*; *B* is silent for 3 s although a leader answers | stops, fixes the final number *F*, sends the end mark, and gives *F* to *B* and the planner |
| *B* | *F*, from *A* or from an epoch | continues at *F* + 1 with its next keyframe |
| edge | the end mark and every earlier frame; or its path fails after it has learned of the stop | closes its upstreams, and repairs along the new routes |

| the planner learns | next assignment |
| --- | --- |
| *F*, from either origin | (*B*, *E*) with *F*. It only lets the leases end. |
| *B* is lost, restarted, silent or cut off, and nobody reports *F* | (*A*, *E'*), resuming *P*: without a gap, unless *A* has stopped meanwhile |
| *A* is lost or restarted, and nobody reports *F* | (*B*, *E'*): an ordinary failover |

## Proof

Write *base(e)* for `e << EPOCH_SHIFT`. The [failover's invariant](origin-failover.md) stays: a process that has adopted epoch *e* uses only numbers and watermarks
below *base(e + 1)*, and a new process first adopts an epoch that was planned after it started.

**Sequence numbers never repeat or decrease.** An origin sets its counter in three ways only (`Origin._set_counters`).

1. *It starts at base(e)*, where *e* is the later of its assignment's and its own start's epoch. That is the failover, and is unchanged.
2. *It continues at F + 1.*
   - *F* is created only in `Origin.stop_channel`, which in the same call ends the wait. The process then holds (*B*, *E*), so it numbers nothing.
   - No other process of *A* publishes under *P* afterwards, or creates another *F*: it starts at an epoch of at least *E*, so it never held (*A*, *P*).
   - *A* held the latest assignment before *E*, so *F* is above every earlier number. An *A* that has skipped that assignment does not wait, and the change becomes a failover.
   - At most one process of *B* continues at *F* + 1, because that requires a start before *E*, and only the last such process can have adopted *E*.
     It does so once: its counters are set once for each assignment epoch, and the completing epoch keeps *E*.
3. *It keeps its counter*, for an assignment that resumes *P*. That requires counters that are still those of *P*, which `stop_channel` revokes. So no *F* exists for *E*.
   None is created later, because the process no longer waits. Hence *B* has numbered nothing under *E*. A process that had stopped uses case 1.

No step depends on a clock or on the delivery of a message. A lost request or answer leaves *B* waiting, and the planner's table applies. A repeated request returns the same *F*.
A request or an answer of another switchover has another epoch, and is ignored. After a loss of saved epochs, an origin whose assignment differs from the restored one publishes
nothing until a later assignment, as before, and it waits for no switchover meanwhile.

**No loop forms.** The [watermark rule](forwarding-protocol.md) requires that no descendant of a node has a higher watermark, and it does not depend on which parent a node asks.
Former parents only change whom a node asks. Two steps change a watermark:

- The end mark raises that of *A* to *base(E)*. It is an ordinary keepalive, and an origin has no parent.
- An edge raises its own to *base(E)*, after it has closed all of its upstreams. It then has no ancestor. That is the failover's step.

*A* stays below *base(E)* until it stops, and *B* grants only above it. So an edge that has left the former tree is granted only by a node that receives from *B*.

**No frame is lost without a fault.** The end mark follows frame *F* on every subscription, and an edge leaves only when it lacks no earlier frame. A relay has queued those
for its children before it leaves. The new subscription is a repair from *F* + 1, so frames that *B* sent before its grant are replayed.

## Results

`tests/virtual_time/test_origin_switchover.py`: four edges, trunks of 20 ms, a keyframe every 2 s. Every run has no gap, and continues at a keyframe.

| change | pause | worst delay |
| --- | ---: | ---: |
| drain, SIGTERM and `apply`, each with working planners, with epochs of 1.5 s, with 3 s after the first, and with none after the first | 0.59 s | 0.04 s |
| a scene cut inside the pause | 0.11 and 0.27 s | 0.08 s |
| the successor is paused, isolated or silent before the stop | at most 0.07 s | 0.05 s |
| the answer is lost | 0.59 s | 0.04 s |
| the origins cannot connect | 0.15 s | 0.88 s |
| both origins behind one trunk that cannot hold both trees | 0.82 s | 0.03 s |

With trunks of 90 ms the pause is 1.14 s, because it covers the round trip between the origins and both paths.

`relaytree search` with drains, SIGTERM, swaps of origins, pauses, kills and cuts, on the seeds 50001 to 50030, which were not used in development:

| | failed seeds | first violations |
| --- | ---: | --- |
| the commit before the switchover | 12 | 6 gaps, 4 numbering, 1 delay, 1 interruption |
| with it | 5 | 2 refused resumes, 2 delays (SW1 and SW2), the same interruption, which involves no change of origin |

All five failed before too.

## Changes of origin after a fault elsewhere

Seeds 205 and 216 of the simulation's prototype gave every viewer a failover's gap marker because an edge had failed. While the active origin answers pings, such a change is now
an *urgent* switchover: the predecessor stops when it adopts the epoch. Without *F* after 0.5 s, it becomes a failover. A first version did that only if some viewer was still served,
which left seed 216's marker.

The interrupted viewers cannot wait for a keyframe, and the others get no marker that would tell their decoders to skip to one. So the successor starts with its retained GOP,
as a backup encoder does. That GOP is late, by 1.5 s in one seed (SW2). A resume from before the change gets 503 for up to 3 s, where the failover gave it the marker.

In seed 208, an origin's crash ended a stream. Its repair passed a relay that had stalled a second earlier, and the edge blamed the failover's skipped numbers on that slow path.
A hole that spans a change of the numbering epoch now always gives the marker. [DM3](bugs/DM3-failover-to-a-recently-paused-origin.md) had the same cause.

## A safe origin

[CC3](bugs/CC3-safe-origin-serves-next-broadcast.md) closed single channels, by five rules, and left a standby publisher able to take over. Now `drain` closes the whole origin before it
answers, until `undrain`. The cost: the channel has no backup meanwhile, even if the drained origin still runs.

## Costs and limits

- Both trees are billed until the next full plan after the switchover, for up to 30 s. No lease is renewed while one runs.
- Channels move in batches whose two trees fit. If not even one fits, promise 4 puts the release of a reservation, and so an epoch, inside the pause. The lead is then 0.4 s longer.
- The planner does not route on the former tree. For up to a GOP, a join there has only the leased headroom, or a node of the new routes that already has the channel.
- The new tree's connections carry nothing before the first keyframe, so slow start can make it late on long links, as it did before (SW1).
- Origins that cannot connect pass *F* through an epoch, and the successor starts with its retained GOP.

## Wrong guesses

- Requests were pipelined on a management connection, whose proofs cover both directions in one transcript. Crossing messages closed it, so each direction now has its own.
- The timeout for a tree's reservations relied on the origins' periodic reports. Unchanged reports are heartbeats, so it needed a timer.
- A stopping origin first exited at once if no publisher stood by. In a rolling restart, the other origin's encoder is still reconnecting then, so it waits for up to 3 s.
- The predecessor first stopped whenever it had no child. The crash of its only relay looked the same, and gave a gap. Only the children at the start count now.
