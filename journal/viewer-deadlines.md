# When a viewer gets a gap, an end or a refusal

## Problem

A viewer must have live frames, a gap or `end` within 2 s of a fault. The edge never sees the fault, only data that
stops, and it has no synchronized clock. Waiting longer loses fewer frames, so the timeouts should be as long as the
promise allows.

## What the timers count from

| version | rule | what broke it |
| --- | --- | --- |
| design | gap 1.5 s after the last in-order frame, `end` after 1.8 s without progress | On paper, before any run. Frames in flight keep arriving for up to 400 ms after the fault, so `end` comes at 2.2 s. A backup parent that is cut off too can deliver one more old frame 500 ms later, which restarts the timer. A backlog that is read after the edge's own pause looks like progress. |
| 1 | count from the estimated *send* time of the newest frame; grants are not progress | The history checker, in random fault runs: two short origin isolations left streams 1.2 s behind for 4 to 5 s with neither gap nor `end`. I had treated lateness that lasted over 0.5 s as a clock step. |
| 2 | a frame over 600 ms late is not progress; a clock step is assumed only for a subscription's first frames | The demo: a marker at 2.001 s after a trunk cut, and others at 2.25 to 2.4 s. The first repair worked for a moment, and the second interruption of the same fault started a new timer. |
| 3 | a loss within 1.2 s of the start of a silence also has the deadline 1.75 s from that start | 3 of 20 random fault runs: the backlog of a 0.8 to 1 s outage left a hole 1.2 to 1.6 s after the fault, with a marker at 2.8 to 3.1 s. |
| 4, current | 1.65 s instead of 1.2 s after a silence of over 0.6 s, which jitter does not explain | |

The send time is the arrival time minus the wall-clock delay, which is clamped to between 0 and 400 ms. It may advance
at most 1.05 times as fast as the frames' own origin times. The clamp makes an unsynchronized or stepped clock cost at
most 400 ms of timeout. The rate limit recognizes a backlog without any synchronization: after a 5 s pause, the first
frame that is read is 33 ms newer than the last one, so it is 5 s old. That replaced a separate pause detector.

Only silence starts an outage, not a reordered frame. Frames above a channel's envelope are overtaken all the time
without a fault, and anchoring on them would turn a frame that is 0.5 s late into a gap.

## Cached frames

The first version started a stream as soon as its first cached frame was there, and extended the gap deadline while the
replay progressed, for up to 10 s. On links with little spare, viewers then stayed seconds behind and got a gap anyway,
when the rest expired upstream: 29 of 50 resumes without any fault, with live frames after 1.9 s at the median and
4.6 s at worst. Now a stream starts only when the replay is complete or projected to complete. Otherwise it gets one
gap up to the live frames, the next keyframe, or a refusal. That alone made the failures clean, not rare: 14 of 20
resumes still got a gap. The cause was the links, see [replay-rate-on-demand.md](replay-rate-on-demand.md).

The catch-up of a stream that started early first had 1.85 s from its start, which put one marker 2.6 s after a fault.
It now has 1.8 s from the request, extended to at most 2.8 s only while replayed frames keep arriving.

## Other decisions

- **The status line waits for the first record.** Answering 200 at the grant is faster by half a frame interval, but an
  edge that was cut off a moment ago would accept the request and then end it, instead of refusing it.
- **A refusal by a parent is not passed on at once.** The planner usually makes room within 250 ms, so the request
  waits until 1.75 s and gets the last reason only then.
- **`start=keyframe` without a keyframe is refused at 1.75 s, but `stream.ts` waits 15 s.** x264's default keyframe
  interval is 10 s and the buffer holds 3 s, so half of all players would be refused, and a player does not retry.
- **One reorder buffer per viewer**, not one per channel with catch-up groups. A viewer that is in order costs one
  comparison per frame, against about 14 µs for its write.

## Tests

The feed runs in virtual time under random schedules of loss, replay, pauses, restarts and joins. The default 100
schedules passed. A run of 30,000 found one bug: a replay limit above the newest frame started a resumed viewer with
nothing to send, so its answer came after the deadline. 30,000 mutated inputs for the record parser and the MPEG-TS
parser each found nothing.

## Second round: no exemption for replays, and slack

The independent check failed on these timers ([findings C to G](independent-check.md)).

| finding | options | choice |
| --- | --- | --- |
| A stream that started on a projection got a gap in mid-stream, or live frames up to 0.94 s late | a better projection; more rate; never start early | Never start early. Any projection is wrong when the planner disappears halfway. The catch-up state and its four constants are gone, and the first frame comes no later than the viewer used to be live. |
| Refusals at 2.00 to 2.05 s | 1.5 s, which refused 93 of a mass join's requests 0.1 s before their grants; 1.65 s | 1.65 s instead of 1.75 s; `end` at 1.7 s instead of 1.85 s; gaps at 1.5 and 1.65 s. The cost is 0.15 s less time for a repair before `end`. |
| Frames 4.8 s old after SIGCONT | the age of each response's queue; a check of the feed before each write | The second. The first misses a pause between the feed's clock check and the queueing. Only the instant between the check and `writev` remains. |
| After an origin's pause, a stream was neither live nor ended at 2 s | lower the 200 ms tolerance everywhere; only after a silence | Only after a silence. The edge took frames 400 to 600 ms late for progress, and a resumed origin's first keepalive too. Everywhere, it would end streams whose wall clocks are offset. |

I first applied the stricter limit to the first frames of every subscription. That delayed each join on a 390 ms path by
0.5 s, so it now needs an earlier live frame of the channel to compare with.

**Expired resumptions.** After a long fault every viewer resumes with an `after` that has expired. Each got its gap at
once, but had already asked for a replay, so every link was raised to about 25 times its rate to carry 3 s that nobody
read. The grant now names the oldest available frame, and the edge asks only afterwards. That costs a valid resumption
one round trip to the first node that has the channel. Estimating the age from the declared frame rate needs no new field, but
gives a wrong gap to a stream with more frames than declared.

**Not built: replay over the backup plane without a planner.** In five planner outages of the independent check, 5 of 73
requests for cached frames were refused for their replay, which the promises allow. In each trace that I read, the join had
reached its standby, and the tight link was on the standby's primary path. So the standby itself would have to change
parents, and its watermark is frozen while it does. It would then grant no repair, in exactly the outage in which it is
the only protection. A subscription for replay alone would avoid that, and is a larger change of the protocol.

**Found by the stricter checkers afterwards.**

| symptom | cause | change |
| --- | --- | --- |
| No live frame and no `end` for 2.5 s | The stall timer was the channel's. A viewer still waited for a replay while the edge had live frames, and a second fault stopped those. | A viewer that is behind has its own deadline. |
| A gap 2.3 s after an origin's pause | The resumed origin sent a keepalive before it read its publisher, so a new stream started inside the stale burst. | That keepalive waits 0.25 s, and no stream starts on a late frame. A first join whose edge clock is over 0.48 s ahead now waits 0.5 s. |
| A retry took 0.4 to 1.2 s although the repair had just arrived | `end` released the channel, and the whole path was torn down. A join that outlasts the refusal timer on a starved host could never finish. | The channel stays watched for 0.5 s. |

## Frames slightly over the bound

The 200 ms tolerance let `end` come 2.12 s after a first fault ([finding L](independent-check.md)).

| option | assessment |
| --- | --- |
| No tolerance | 1.3 s of overload would end streams without a fault, and their resumption adds load. Offset clocks would end every stream. Not built. |
| A shorter timeout | The late frames can last for any time, so no timeout is short enough. |
| **Keep both times, and fall back to the last frame within the bound on a silence or a repair** | Chosen. The tolerance is then also off for 2 s. |

"Within the bound" is judged by the wall clocks, but a frame within 80 ms of the lowest recent delay always passes, which
covers offsets. 13 new cases in `test_feed.py` fail without the change. It was not reproduced on real processes. One case remains:
a fault that causes neither a silence nor a new grant at the edge, and keeps frames up to 200 ms late, looks like overload.

## The first frame at a cold edge

`benchmarks/first_keyframe.py` had a p99 of 356 ms, against a target of 250 ms. The event logs of the slowest joins showed:

| step | ms |
| --- | --- |
| Both parents refuse, across up to three trunks | 25 to 100 |
| Report, planning step and majority | 45 to 165 |
| The edge adopts the epoch | 12 to 20 |
| New connections, the request and the grants | 25 to 90 |
| The next frame | 20 to 40 |

The second row included the leader's rate limit, which epochs for replays and releases had used up. Steps for newly blocked
joins now count only each other, so the epoch rate can at most double; it rose by 8% here. Alternating runs on 4 busy vCPUs gave
a p99 of 327, 318 and 267 ms before, and 190, 265 and 261 ms after. An earlier pair, which also differed in other commits, gave 280 and 268 ms.
The target is still missed in three of four runs. The rest is round trips, and only more standing headroom, which is billed, avoids them.
