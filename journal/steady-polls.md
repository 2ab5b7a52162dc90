# The steady CPU time of an edge

## Problem

On many machines, steady nodes took 4.5 times their kernel time. The target is 2.5.

## Method

One metro of curlew runs as real processes on 4 vCPUs, with 5 frames a second, one viewer for each pair, and neither TLS nor worker processes. Other work used the remaining 28 vCPUs, and
equal runs differ by up to 30%. So some runs gave odd and even edges different versions. The *ratio* is the edges' user and system time over their system time, from `/proc`, in 18 steady seconds.
On loopback, the system time includes the receiver's side of each packet.

| shape | edges | channels; parent links of an edge | frames in a poll |
| --- | ---: | --- | ---: |
| *full* | 8 | 440; 8 | 11 |
| *thin* | 20 | 96; 19 | 2.5 |

The thin shape had a ratio of 4.1 to 4.4, like the run with 150,000 pairs. `perf` divided its time: the interpreter 57%, the kernel 23%, libc and uvloop 5% each, and **all compiled code 5%**.
A poll made about 45 Python calls and 10 compiled ones, each with cold caches. The first `min(max(...))` after a wake-up took about 5 µs, and a named tuple 3.

## Changes

The shares are of a thin edge's time before all changes, from `SIGPROF` samples, unless stated. The first six landed together, and were not timed alone.

| change | own gain |
| --- | --- |
| One kernel calls `epoll_wait`, reads, counts the bytes and routes. It stops at the first message that Python needs, and the previous path takes the rest. | It replaces about 12% of glue. |
| A poll with only steady frames skips the core's other steps and the choice of the tick, until the next deadline, request or other message. That also applies between the checks of an unsettled node. | 120 to 150 of 190 polls a second |
| Frames enter the local worker's rings without a command, and their first writes need no further iteration of the loop. | about 7% |
| The steady feeds' kernel updates the rate meter. The end of its window had returned every feed to Python once in 4 s. | 2.3%, and 6.2% of a full edge |
| A check skips each sparse link that has recent traffic and no due ping. The median of the pings' jitter is computed only when it is read. | Links: 3.4% to 1.7%. A check examined 38 links, and now 3 to 6. |
| A local worker below `MIN_CAPACITY` whose output does not wait reports twice a second, instead of ten times. | 7.4% to about 1.5% |
| The poll's kernels are compiled without numba's reference counts. Each buffer argument had cost an allocation, and the GIL's state at its release. | An empty read with 17 buffers: 2.4 to 0.9 µs warm, and 18 to 12 µs after a sleep of 5 ms. |
| An edge with only sparse channels, at least 400 frames a second and 160 ms of planned slack on each path ticks at 20 ms on any host, also during joins. A pending repair or a wait for tokens still gets the short tick. | Thin: 0.83 to 0.55 core in all, and a ratio of 3.4 to 2.9. Full: 0.45 and 0.51 to 0.39 and 0.45 core. |
| After a sign of a queue, a sparse link without a lag or a measurement is sampled every 0.25 s instead of at each check. | By count, a fifth of the samples. They were 8% of the median edge in a storm on many machines. Not timed. |

| edges' user time, cores; ratio | before | after |
| --- | --- | --- |
| thin, both versions in one run, the first six changes | 0.326; 4.2 | 0.235; 3.6 |
| full, the same | 0.241; 2.6 | 0.164; 2.2 |
| full, separate runs in turn, the first seven changes | 0.362, 0.470; 2.9, 2.8 | 0.259, 0.248; 2.05, 2.3 |
| full, the same with all changes | 0.324; 2.75 | 0.193, 0.223; **2.0, 2.0** |
| thin, separate runs, all changes | 0.841, 0.849; 4.35, 4.1 | 0.359; 2.9 |

In the last three rows, "before" is 58d72207, and "after" includes the other changes of that day. Other load disturbed the run with 0.324.

`benchmarks/relay` with 30 frames a second, in % of one CPU, before and after the first seven changes. The p99 delays differed by under 1 ms, except in the last row, which nearly fills its CPU.

| profile | before | after |
| --- | --- | --- |
| `thin` | 4.6, 4.5 | 3.6, 4.1 |
| `viewers` | 23.3, 22.7 | 21.2, 24.2 |
| `edge`; with TLS | 27.9; 57.1 | 25.8; 53.2 |
| `gateway-viewers` | 31.8 | 30.4 |
| the same with TLS | 70, 84, and one run that ended a stream | 91, 71, 90 |

## Costs

- The sparse tick adds up to 15 ms on each hop, and to each hop of a join. The p99 delay rose from 30 ms to 50 to 70 ms in the full shape, and to 100 ms in the thin one, whose processes also waited for CPUs.
  A relay first checked only its own slack, which [made distant descendants late](bugs/SB1-sparse-tick-ignores-descendants.md). Nodes with a channel of ten or more frames a second keep their ticks.
- A sparse link whose heartbeat is overdue shows its lag up to 0.2 s later.
- Up to 0.4 ms of writes to viewers precede the writes to children, in a poll that has other messages too.
- An edge with 32 or more local viewers and under `MIN_CAPACITY` notices the start of a congestion or of late output up to 0.4 s later.

## What failed, or was not built

- **Measuring a link's excess delay at each heartbeat,** instead of at the next check. It changed which samples count, and a stream over busy hosts was no longer ended. A heartbeat now
  only makes the next check examine its link. That test depends on its seed: with three of four seeds, neither version ends the stream.
- **Two kernels without `_nrt=True` on their callees.** numba then rejects every function that returns a view.
- **One kernel for the whole poll, with the writes.** It needs eight points at which Python continues, in four layers. I estimated a tenth of a thin edge's time.
- **A kernel that sleeps through its ticks.** It would save the timer and the entry, another tenth, but cannot see the event loop's timers.
- **A tick of 8 ms above a tenth of a core.** It stayed within the planned delay, but on many machines the wake-ups and packets cost more than the nodes' own work. The sparse tick replaced it.
  That one follows the frame rate, because a threshold of CPU time would oscillate with the tick that it selects.
- **A longer tick for video.** The planner gives the paths' slack to the links' queues, which keyframes use.

## What is left

A thin edge still misses the target: its heartbeats, pings, checks and reports do not shrink with its frames. The ratio on many machines was not measured with these changes.
The replay buffers are still trimmed channel by channel every 2 s, which takes under 1%. An HTTPS stream whose writes never fill a TLS record is still written by Python, and so is a late one.
