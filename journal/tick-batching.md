# When a node wakes up

## Problem

The prototype batched reads and writes by blocking the event loop with `time.sleep` until the next 5 ms tick. That would
delay HTTP and control traffic, and every join and repair on each hop. And it was measured only on one busy relay: the first
300-node run used 14 cores for its edges, at 250 to 330 µs per delivered frame, against 19 µs in the prototype.

## Design

The link sockets are in their own epoll instance. While events average under one per tick, the event loop watches that
instance and a frame is forwarded at once (0.4 ms over two hops). Above that rate a timer polls it. Nothing blocks.
The sockets are not asyncio transports, because the shaper has to debit its bucket after the bytes reach the kernel: a process that
is descheduled between the two would otherwise send a second burst too early.

## Measurements

One relay process between Python senders and receivers, 1 KB frames, on a shared and loaded machine. Single runs.

| version | 120 frames/s: wake-ups/s, µs per frame | 1,800 frames/s: wake-ups/s, µs per frame |
| --- | --- | --- |
| first | 187, 305 | 142, 39 |
| the three changes below; the tick had grown to 25 ms | 40, 104 | 39, 21 |

A wake-up costs about 200 µs whatever it does, presumably because the caches are cold. So the CPU time of a light node is its
number of wake-ups.

1. A bug: an empty poll counted against the rate limit, so a node never left tick mode.
2. The 50 ms check of heartbeats and timeouts runs up to 15 ms early if the node is awake anyway.
3. The tick grows to 25 ms while the process waits in the run queue for over half as long as it runs.

I did not measure them separately. On curlew-300 a limit of 10 ms instead of 25 ms raised the CPU time from 80 to 113 µs per frame,
saturated the machine, and made 84 pairs late instead of 18.

The long tick has its own cost. A keyframe that waits for tokens crosses each hop in two or three ticks, so one took 465 ms over
six hops. A node now uses the short tick while it has a backlog, a partial frame or an unanswered request. That left 1 late
pair of about 20, for 65 µs per frame instead of 60. "A partial frame" covered only replayed fragments at first. It now also
covers a live keyframe whose end waits for the parent's tokens; I did not measure that change by itself.

## A longer tick on a busy node

About half of a full edge's CPU time is the fixed cost of 61 system calls per tick, so I expected a 7 ms tick to save 13%. Measured
on the edge profile of `benchmarks/relay`, beside three other benchmarks:

| tick | runs | µs per input frame, median (range) | p99 delay, median |
| --- | --- | --- | --- |
| 5 ms | 10 | 26.1 (20.9-33.8) | 8.7 ms |
| 6 ms | 12 | 25.0 (17.6-33.2) | 10.0 ms |
| 7 ms | 6 | 25.8 (19.2-28.8) | 11.5 ms |

Any gain is within the noise, and the delay passes the 10 ms target, so the tick stays at 5 ms. The p99 is about the tick, plus
0.7 ms from the event loop's timer resolution, plus the time that one tick's work takes.

That comparison was too coarse. Switching the tick within one run gave 3 and 7% for 6 ms, and 5 and 10% for 7 ms; on fan-out, 5 and 7%,
and 4 and 11%. The polls had also become a fifth shorter, which left room under the 10 ms target. A constant 6 ms would still pass it
during a cold start, when page faults add 1 ms to each poll. So the tick is 6 ms only as far as it and the last poll's work stay within
8.2 ms, and never below 5 ms. This is a trade: a node that ticks adds up to 1 ms more delay, which the planner's model already covered.

## 8 ms on a loaded node

Once [link state was compiled](compiled-link-state.md), about three quarters of a busy relay's time were system calls, and its work per tick had fallen to 2 ms. The 10 ms
target was never a promise, and the planner allowed such a relay 13 to 15 ms. So work above 22% of a tick now extends the next one, up to 8 ms, and the rule of 8.2 ms is deleted.

| two runs each | 5 to 6 ms: % of a core | p99, ms | 8 ms: % of a core | p99, ms |
| --- | --- | --- | --- | --- |
| `gateway` | 41.7, 42.1 | 8.9, 9.1 | 39.7, 34.7 | 12.8, 12.7 |
| `edge` | 35.8, 30.6 | | 33.5, 31.2 | 11.0, 11.2 after 30 s |

The extension also applies while a frame waits for tokens, because a real relay nearly always has such a link. I did not try a longer tick, which would exceed the planned delay.
