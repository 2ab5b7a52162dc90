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
| A settled node above a tenth of a core has the 8 ms tick of a loaded dense node, which the planner's delay already covers. | By calculation, 37% fewer polls, for 1.5 ms more mean delay on that hop. No edge of these runs reached that load. |

| edges' user time, cores; ratio | before | after |
| --- | --- | --- |
| thin, both versions in one run, the first six changes | 0.326; 4.2 | 0.235; 3.6 |
| full, the same | 0.241; 2.6 | 0.164; 2.2 |
RESULTS

`benchmarks/relay` with 30 frames a second, in % of one CPU, against the commit before these changes. The p99 delays differed by under 1 ms, except in the last row, which nearly fills its CPU.

| profile | before | after |
| --- | --- | --- |
| `thin` | 4.6, 4.5 | 3.6, 4.1 |
| `viewers` | 23.3, 22.7 | 21.2, 24.2 |
| `edge`; with TLS | 27.9; 57.1 | 25.8; 53.2 |
| `gateway-viewers` | 31.8 | 30.4 |
| the same with TLS | 70, 84, and one run that ended a stream | 91, 71, 90 |

## Costs

- Up to 0.4 ms of writes to viewers precede the writes to children, in a poll that has other messages too.
- An edge with 32 or more local viewers and under `MIN_CAPACITY` notices the start of a congestion or of late output up to 0.4 s later.

## What failed, or was not built

- **Measuring a link's excess delay at each heartbeat,** instead of at the next check. It changed which samples count, and a stream over busy hosts was no longer ended. A heartbeat now
  only makes the next check examine its link. That test depends on its seed: with three of four seeds, neither version ends the stream.
- **Two kernels without `_nrt=True` on their callees.** numba then rejects every function that returns a view.
- **One kernel for the whole poll, with the writes.** It needs eight points at which Python continues, in four layers. I estimated a tenth of a thin edge's time.
- **A kernel that sleeps through its ticks.** It would save the timer and the entry, another tenth, but cannot see the event loop's timers.
- **A tick that follows the channels' delay slack.** The planner gives that slack to the links' queues, and a relay does not know its descendants' paths.

## What is left

A thin edge still misses the target. Its poll has about 50 µs of system calls, beside which the timer, the event loop and 15 cold calls are too much. Heartbeats and pings are a tenth of its time.
The replay buffers are still trimmed channel by channel every 2 s, which takes under 1%. An HTTPS stream whose writes never fill a TLS record is still written by Python.
