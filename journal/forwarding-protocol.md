# The forwarding protocol: one reconciliation function, and what the simulation found

## Problem

Joins, repairs, moves, epochs and link failures all change a channel's subscriptions, in any order. The prototype in the
inherited measurements had no admission control, restarts or refusals, and its recovery was a detour, not a switch to a
standby plane.

## Decisions

**Messages record facts; one function derives the requests.** A transition table would need a row for each event in each
combination of three upstream slots, the path state and the demand. Instead each event marks its channel, and
`update_upstreams` runs once per poll for each marked channel. A mass repair (100 children, 40 channels) costs the standby
about 40 µs per request. Frames of a channel with one healthy parent and no waiting request skip all of this.

**Frames are forwarded as received.** The design wants each frame to carry the *sender's* watermark, which would mean
encoding it again on each hop. But an unfrozen relay's watermark equals the frame's, so only a frozen relay rewrites the
header. The frame also ends with the viewer's record, so an edge does not encode it again either.

**A close needs no acknowledgement.** The design keeps a node frozen until its old parent confirms the close, and the
prototype looped without that. The reason was that its checker counted an unconfirmed subscription as active. The promise
says "until either end closes it", and a child that discards the old parent's frames has closed it. This removes a state
and a round trip from each move, and a silent parent no longer has to be disconnected before its child can grant again.
It requires grants to stay in order with live frames, so they share one queue.

**Priority is in the framing, not in the frame.** A low-priority frame travels as fragments. The receiver knows the class
from that, the frame's bytes stay unchanged, and a 4 MiB replayed frame cannot occupy a thin link for seconds.
I first planned to infer the class from the sequence number (below the highest means replay). That demotes the old
parent's frames during a move to a faster path.

**Excess frames are demoted at the origin, not delayed.** A declared envelope has no rate slack, so shaping would turn a
100 ms publisher stall into 20 s of added delay. Marking costs relays nothing. The first version demoted single frames:
after a burst the policer was empty, the next two keyframes were demoted alone, links without spare never sent them, and
viewers got one-frame gaps seconds after the fault. An excess now lasts until a keyframe would conform, and it asks for rate.

**Rejected:** resetting a leaf's watermark to 0 for an immediate grant (it saves under one frame interval and breaks
monotonicity); passing "my ancestors are still moving" down the tree before `Ready` (a message per descendant per move; the
1 s request timeout resolves the rare wait instead).

## Bugs, and what found them

| bug | found by |
| --- | --- |
| A `Subscribe` that crossed the refusal of its `Prepare` was admitted as new, and the next request closed the link. Under load this fed a collapse. | 300 real processes. The first 1,000 schedules had not hit it. |
| Two cold nodes that were each other's parent asked each other at once, and both waited for the 1 s timeout. | a trunk cut on 24 edges |
| Replay kept repair priority after viewers had given up, which held the bucket empty and made keyframes 434 ms late. | the same run |
| After an outage of over 2 s the node dropped the missed frames, although a resuming viewer asked for them. I had added this to save replay traffic, and removed it. | end-to-end test |
| The planner released a reservation on the target's word while the lagging source's bucket still filled at the old rate. The source then reconnected with up to 25 KB too much. | simulation, 3 of 8,000 schedules |
| Crediting the larger burst size when a rate rises exceeded the limit after a restart, because the previous process's burst is unknown. | simulation, seed 179 |
| After a move, a frame that came as a replay went on at the lowest priority, and starved on a link with 3% spare: a gap without any fault. | 300 real processes. The schedules' moves had 100% spare. With none, 15 of 200 had a late frame before the fix and 0 after. |
| A move closed its old parent while a known frame was still on that path. | simulation, 10 of 40,000 moves |
| A keyframe behind an empty bucket counted as a stale backlog, and the frames after it were demoted and lost. | simulation, 13 of a million |
| A resumed relay read a child's last message but not the end of its stream, and sent 69 KB on a released link. | random faults on real processes |

The two bucket bugs appeared only after I added a schedule family with saturated links and broken connections. I added it
because removing two safety rules (the bucket surviving a reconnection, the epoch in the handshake) failed no schedule in
3,000. So the rule-removal tests found a hole in the simulation, and closing it found the bugs.

One reading of the byte limit is mine: a deleted link's reservation ends, and a link that a running process sees created
starts with a full bucket. Starting every link empty gave the first keyframe of a cold join a delay of up to 533 ms, because a
thin link refills 64 KiB in about 25 s. Within one process the bucket of a deleted link is kept anyway.

## The simulation's results

A schedule has 4 to 6 nodes, runs the production core and viewer feed, and takes about 15 ms. The first million had 16
failures: no loop, excess byte or wrong order, but 2 gaps and 14 viewers that were not live within 2 s. They had three causes,
all fixed. A second million, on new seeds at commit `dfc2f37`, had no failure (6 minutes on 48 cores). A fuzz run of 300,000 mutated messages raised 51,081 protocol errors and no other exception.

The simulation has no CPU cost, no packet loss and no planner that grants rate on demand, and it checks the 2 s deadline of a
gap only for single faults. Overload and late gaps were found only on real processes.

One real-socket test, in which every tree changes in every epoch, once timed out with frames missing on a heavily loaded
machine. I could not reproduce it in about 100 runs, also with injected stalls of up to 0.5 s. A stall of over 1 s would explain it,
and the test now prints the counters that would show one.

## Clock steps during an outage

Later changes to the viewer's deadlines made 27 of the first 40,000 schedules fail liveness, the first at seed 2472. The 500
schedules of the tests had none. I expected a fault in the subscriptions, but in the three traces that I read they were
healthy, and the edge's wall clock had stepped forward by an hour.

| cause | change | failures |
| --- | --- | --- |
| After a silence, a frame is late until its delay is near that of the last live frame. Both were wall-clock delays, so after a step every frame was late for 2 s. | The comparison uses the edge's monotonic clock, and starts again when the origin's time decreases. | 27 to 2 |
| An edge whose clock is ahead takes the first 0.5 s of a subscription for a backlog. A silence in that time extended it to 2 s. | Without a live frame to compare with, a silence restarts only the 0.5 s. | 2 to 0 |

If an origin's clock steps back during an outage, by less than the outage lasts, its times need not decrease. The step
then looks like lateness, and the edge may end the stream.

## A repair behind a viewer's replay

The independent check lost frames when a relay was killed without planners (seeds 302 and 311). A channel had one lowest
awaited frame, and one ascending queue per link. A replay for a viewer, starved on a link without spare, had lowered
that bound by up to 3 s. The repair then sent those frames first, and the outage's frames missed their 1.3 s.

Raising the bound at the loss does not cover a replay that starts afterwards, or one at the backup parent. So the two bounds
are now separate, each with its own request and its own queue on every hop. The messages are unchanged. A replay for a viewer
no longer gets repair priority from a repair of the same channel.

I ran 400 variants of `test_repair_precedes_a_starved_replay_for_a_viewer`, with 1 to 3 channels, 15% spare and random times.

| runs with lost frames / with a stall over 300 ms | replay before the kill (278) | after it (122) |
| --- | --- | --- |
| one queue | 205 / 208 | 6 / 8 |
| two queues | 0 / 1 | 0 / 3 |
| no replay at all | 0 / 3 | 0 / 3 |

The remaining stalls, of up to 0.52 s, do not depend on the replay. They include 0.1 s in which the relay was paused before its kill.
Seeds 302 and 311 then passed on real processes, once each, with `--duration 70` and the default fault interval.

Seed 560258, one failure in about 1.3 million schedules, showed the same order problem in moves. Excess frames had left holes 2 s
old, and each move asked its new parent for them at repair priority, which emptied the buckets of five hops. A move now skips
holes older than 1.3 s, as a repair does, unless a repair is in progress.

A resume on curlew-300 received 65 of its 66 frames, and was then refused. The cause, reproduced in a scripted test: a parent
announced expired frames by the head of its queue, which no longer had the frame that was partly sent. It now includes that frame.

## Requests that wait in a cycle

After an origin's heal, a join was refused 2.3 s later. Relays had asked their standbys and standbys their relays, across
three sites, and each request waited for the next until its 1 s timeout, twice. The hop count did not end it, because a node
merges requests, and only cycles of two were detected.

A shorter timeout would also abort a repair that climbs seven trunks. Sending the path with each request fails for the same
reason as the hop count. So a relay that has waited 150 ms sends a probe along the waiting requests, and tries its other parent
if the probe returns. A request that is answered sooner costs nothing.

## The latest schedule counts

| commit | seeds | failures |
| --- | --- | --- |
| `d724b52` | 3,000,000 to 4,000,005 | 0 (463 s on 56 vCPUs) |
| `a5f8ae4`, with every fix above | 5,000,000 to 6,000,005 | 2: seeds 5330760 and 5785928 |
| `39caa39` | those two, and 8,000,000 to 8,049,999 | 0; the million was not repeated |

Both failed liveness, also on the code from before these fixes. A publisher sends 6 times its envelope, moves then replay its excess
frames at repair priority, and a new viewer waits behind them. It is live within 0.15 s and 0.05 s after the 2 s. Skipping old holes
in every move, also during a repair, fixed neither.

The cause is the order, not the priority. A queue is sent in ascending order, so the one frame that the new stream lacked
followed up to 12 large frames that the older streams had skipped, or were about to skip, with a gap. In 5330760 that frame
was itself an excess frame, so a lower priority for all excess frames would have kept the order.

The last column is a separate measurement: 3,000 chaos schedules with a publisher at 6 times its envelope, from 1 s before
the first action to the last. None of them exceeded 2 s with any option, and the counts are too small to rank the options.

| option | 5330760 | 5785928 | schedules with a viewer live after over 1.5 s |
| --- | --- | --- | --- |
| before | fails | fails | 12 |
| A frame 1.5 s older than the newest moves to the viewers' queue. | fails | passes | 10 |
| The same, and its transmission time counts as age. | fails | passes | 9 |
| Either of these, but the frame is dropped. | fails | passes | 10 and 9 |
| **Chosen:** it moves with the stale and excess frames of its hole. | passes | passes | 7 |

With a limit per frame, an overloaded link always sends the frame just under the limit, which is overdue when it arrives.
One gap covers the whole hole, so the whole hole can yield. Its conforming frames keep their priority, because in 5785928 a
stream had started inside the hole through another parent. `benchmarks.forwarding_failures` prints the same table before and after.

The age is a difference of origin times. A forward step of the origin's clock during a repair therefore lowers the priority
of the frames from before the step.
