# Envelopes for real streams

Peak envelopes were replaced by [descriptors](link-sizing.md#descriptors).

## Problem

Links are sized for a channel's declared rate and keyframe. The six frame-size traces reach 3.2 times their mean over
2 s, and MPEG-TS adds 5%. In `benchmarks/envelope_traces.py --declared`, a link with no spare queues them for 28 to 37 s
at p99. But a periodic stream uses exactly 100% of its envelope, so "ask for more at 80%" would inflate every channel.

## The meter

- **Jitter is removed before measuring.** Stream time advances one frame interval per picture and may lag real time by
  5 s. Frames that arrive together after a stall then count as evenly spaced. Streams with 200 ms of jitter and stalls
  of 3 s keep their declared envelope.
- **The envelope is fitted to the last 60 s**: the peak rate over one keyframe interval, and the peak backlog at that
  rate. Headroom grows with the ratio of peak to mean, so a steady stream that is 5% over gets a few percent.

I tuned on three traces (asiancup, game, room) in virtual time, with grants after 400 ms. The table has the worst of
the three, on a link without spare; each row changes one setting. It predates the initial headroom below.

| setting | p99 | keyframe p99 | max | envelope rate / mean |
| --- | ---: | ---: | ---: | --- |
| chosen: rate +25%, burst +50%, 60 s | 0 ms | 86 | 520 | 1.98 to 2.34 |
| rate +0% | 60 | 110 | 780 | 1.62 to 1.95 |
| rate +10% | 0 | 87 | 665 | 1.79 to 2.14 |
| rate +50% | 0 | 26 | 360 | 2.18 to 2.89 |
| burst +0% | 5 | 87 | 605 | 1.98 to 2.47 |
| burst +100% | 0 | 25 | 480 | 2.01 to 2.32 |
| history 20 s | 95 | 181 | 1,000 | 1.78 to 1.84 |
| history 180 s | 0 | 26 | 505 | 2.11 to 2.65 |

The three other traces gave a p99 of 0 ms, a keyframe p99 of at most 60 ms and 1.93 to 2.09 times the mean. Less
headroom also passes here. I kept more, because with under 100 keyframes a single late one breaks the promise.

## The model was too kind

On a real cluster (`benchmarks/envelope_cluster.py`, 40 to 45 s, a loaded machine, single runs) every trace had a
keyframe p99 of 231 to 985 ms, and one had gaps. The model has one hop and ten minutes, in which the start does not
count. On the cluster nearly all late frames were in the first 12 s: the first keyframes that exceed the declaration
have low priority on several thin links, and the grant comes after them.

| change | traces: worst p99, worst keyframe p99 | a declared stream with 0.5 s stalls |
| --- | --- | --- |
| none | 1,105, 985 ms; 5 gaps | p99 1,455 ms; 48 gaps |
| each link asks for rate when it has a backlog (my prototype, not kept) | 1,102, 675 ms; 3 gaps | 1,452 ms; 13 gaps |
| the origin announces excess frames to the whole tree at once, and standing backlogs are drained | 758, 967 ms; no gap | 1,212 ms; 2 gaps |
| the announcement includes refilling the buckets; variable streams get initial headroom | 169, 435 ms; no gap | 513 ms; no gap |

The last row has two changes. The first affects the stalling stream, which never counts as variable; I did not separate
their effects on the traces. Asking hop by hop failed because each hop sees its backlog only after the hop above has
been raised.

**Initial headroom.** Real video is recognized within its first pictures, because their sizes vary. It then gets 1.5
times the declared rate and twice the declared keyframe until it has a minute of history. The remaining 435 ms is one
frame: the very first keyframe of one trace, 1.5 times the declared size, sent to viewers that were already waiting.
Nothing can be measured before it.

On quiet cores the same benchmark gives a keyframe p99 of at most 207 ms, also from 300 s into the traces, a part that I
had not looked at.

## When the planner cannot grant

The first end-to-end test of an oversized publisher failed: twice the origin's egress was granted, and another channel
got gaps. The planner checked only that known viewers stay served, and these had joined on headroom 100 ms earlier and
were not yet reported. It now also requires that one copy can leave the origin. A smaller raise in that first second could
still exceed a link further down. A grant is now provisional for 2 s: edges report at once when an envelope changes,
and the grant is revoked if the previous envelope serves more of the channel's edges.

The planner grants a request whole or not at all. Headroom could therefore get a stream refused that fits, so a request
that is not granted in 1 s is repeated with 2% headroom. The publisher gets an error when its excess exceeds 1 s of the
granted rate and has lasted 2.5 s. The origin cannot tell a refusal from a planner outage, so a stream that rises far
above its envelope during an outage gets the same error.

## Pauses of the origin

The soak test had a link that required 51 Mbit/s. The meter allowed 5 s of lag, and only 0.5 s for a new publisher, so
frames that had waited longer in the socket counted as one burst. For a 4 Mbit/s stream and a pause of 8 s it requested
12.8 Mbit/s, and 20.9 Mbit/s with a 5.7 MB burst if the publisher had connected during the pause. Now any number of
frames may arrive in the 0.5 s after the first one, or after a stall above the allowed lag. An encoder that dropped
pictures while it was blocked also seemed to send two keyframes in a row, so a periodic stream's keyframes keep their
declared distance as far as the lag allows.
