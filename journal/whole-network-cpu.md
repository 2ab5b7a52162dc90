# The whole network on one host

## Problem

All 1,216 nodes on 32 vCPUs saturated near 2,500 pairs of 5 frames a second. [idle-nodes.md](idle-nodes.md) has the earlier changes and the
method. Each figure here is one run unless stated, and other programs took 1 to 6 cores during most runs.

## Roofline

400 processes on 7 vCPUs each woke 33 times a second, and followed a chain of 2,000 cache lines in 500 pages twice.

| memory; CPU | first pass, µs | second pass | the wake-up itself |
| --- | ---: | ---: | ---: |
| small pages; any | 280 | 34 | 21 |
| huge pages; any | 258 | 32 | 21 |
| small pages; pinned | 272 | 35 | 20 |
| huge pages; pinned | 250 | 32 | 20 |

With 8 processes the first pass still took 220 to 265 µs. So after any sleep, each cache line costs 130 ns, and neither huge pages nor pinning helps.
A page fault after the fork costs 17 µs; a node has about 50 a second during its first joins, and 13 later.

An edge's wake-up takes 310 µs: 70 in the kernel, and about 1,800 lines of the interpreter's objects. With 5,400 pairs an edge writes 22 frames a second to viewers.
At 20 polls a second, the kernel takes 3.5 cores for all edges, which is the floor for that many wake-ups and writes. Edges
take about four times that. No function has over 5%, so the gains are in fewer wake-ups and fewer distinct code paths in each.

## Changes

Shares are of the edges' CPU time with 5,400 pairs, from `SIGPROF` samples before and after. The host is self-regulating: ticks shrink when
waits do, so it stays 80 to 90% busy over a wide range of load. Capacity is therefore a better measure than the total.

| change | own gain |
| --- | --- |
| A sparse node on a busy host gets no burst of polls. Its events came less often than its ticks, so the burst never ended. | Immediate polls took half of all polls' time with 2,400 pairs before, and under a tenth with 5,400 after. |
| It keeps a tick during joins and stalls too. | Without this and without CPU admission, a ramp of 170 joins a second collapsed, with 40% of the polls' time in immediate ones. With it, 8%, and no collapse. |
| Control messages are handled in the transport's callback, and an epoch shares one write with its acknowledgement. | Receiving, without the handlers, fell from 6.8% to 4.4%. |
| Confirmations of epochs and moves go with the periodic report. | Urgent reports fell from 4.5% to 1.5%, and the frontends from 1.5 to 1.1 cores. |
| Reading a feed's delay, or renewing its stall timer, no longer ends its steady state. | Frames through `handle_frame` fell from 3.3% to 2.2% during the ramp, where each join has some. |
| Heartbeats go with the answers to pings. | 6.6 a second before, of which 2.4 were answers. Not timed alone. |
| A small node asks its local worker for a report once a second, instead of twice. | 2.8% to 2.0% |
| A report skips the queue estimators of settled links. | With the fewer reports, `create_report` fell from 3.2% to 1.6%. |

Together with the compiled link bookkeeping and [admission by idle time](cpu-admission.md), the host carried 6,900 live pairs while it refused 5,400 requests a second.

| whole network | result |
| --- | --- |
| 2,600 pairs, before | All frames live, but 490 refusals during the ramp, with 16 to 40% of the host idle. |
| 2,600 pairs for 100 s, after | 99.97% live, no refusal and no end; p99 at most 200 ms; 22 to 36% idle. |
| 5,400 pairs; a prototype of the first two changes with a leaf's tick of 120 ms, and no CPU admission | 99.87% live, 8 ends, p99 300 ms; 6 to 14% idle. |

## Repairs that wait for the planner

Nothing is reserved for the loss of a site. On virtual time, with ample CPU time, the pause of Atlanta's 76 nodes interrupted 483 of 5,200 pairs elsewhere.
About 50 were repaired locally, and the rest 1.1 s after the pause, 0.15 s after the verdict. No stream ended. A stream ends 1.7 s after
its last frame was sent, which at 5 frames a second is 1.4 to 1.6 s after the fault.

| step on real processes, s after the pause | before | with the frontends' notice |
| --- | ---: | ---: |
| first suspicion | 0.3 to 0.5 | 0.3 to 0.5 |
| verdict | 1.4, on a saturated host | 0.66 |
| first and median adoption of the epoch | | 0.95, 1.05 |
| most grants | | 1.3 to 1.5 |
| streams ended | collapse, with 5,400 pairs | 64 of 3,250 |

The planning step takes 76 ms on an idle host. Until the epoch arrives, repairs search through standbys at 40 to 60 ms a hop.

| change | reason |
| --- | --- |
| A frontend names a large site from which four messages are overdue. | The table above. On virtual time, with 40 nodes in the site and the next change, the longest stall fell from 1.00 to 0.81 s. |
| If all its pings fail, suspicions from two sites replace the data probes. | They took 0.15 s longer than the pings. |
| It names none if most overdue nodes are elsewhere. | In that run, 187 working nodes were declared lost for 0.3 s while the site's return occupied the frontends. The cause is inferred. |
| The return of an edge is not sent to every node at once. | The site returned in 50 steps. |
| A trunk's link with five channels is probed after 200 ms of silence, and still left only after 450. | The cut in `curlew-1200` got its verdict after 1.0 s, and ended 2 of 160 streams. |
| A node with a pending repair has the short tick, unless it is starved. | About 12 ms for each hop of the grant, by calculation. |

With all of these, 5,300 pairs ran on a quiet host. In 20 s of play, a gateway was killed at 2 s, and Atlanta paused from 8 to 16 s.
No run collapsed, and none had a refusal or an end before the faults, with 17 to 27% of the host idle. The first ends came 1.4 to 1.5 s after the pause.

| seed | ends; refusals; live frames | the same with an idle reserve of 9% |
| --- | --- | --- |
| 101 | 50; 0; 99.66% | 51; 0; 99.52% |
| 102 | 241; 138; 98.55% | 299; 323; 98.07% |
| 103 | 159; 13; 98.93% | 140; 40; 99.10% |

The repair still saturates the host for a moment. Planning during the probes could save the 0.3 s between the verdict and the epoch.

## What was not built

- **One compiled call for a whole poll.** The interpreter's glue between the kernels is about 12% of an edge.
- **Checks that skip unchanged links.** A check is 7%, and five a second are due on links with one channel. The gain would be about 3%.
- **A compiled emulator.** 59% of its 2.6 cores is in the kernel.
- **A leaf's tick of 120 ms.** It saved about one poll in twenty, and the p99 was 300 ms.
- **Smaller receive blocks.** Their page faults are 1.5%, and end after the first two blocks.

## The `thin` profile

The C relay takes 1.6% of a core with a tick of 5 ms. The node takes 2.4% with its tick of 25 ms on a busy host, and about 5% with the short one.
2.5% would allow 150 µs for each poll, of which the C relay needs 96. Only a longer tick on an idle host would reach it, and that would add delay on every hop.

## Edges with many channels

19 edges with 144 pairs each, at 5 frames a second on 5 idle vCPUs, took 6% of a core each, and 10% during five joins a second. The clients took 0.13 core for 1,000 pairs.
A fifth of an edge's time was its writes to viewers. Two avoidable costs grew with the channels:

| cost | share of the edges' samples | change |
| --- | ---: | --- |
| Each feed renewed its stall timer every 1.6 s. | 11.4% | Steady feeds share one timer. |
| The rate checks computed each declared descriptor again. | 2.1% | The node's plan caches it. |

[site-loss-repair.md](site-loss-repair.md) continues the section on repairs.

## The control plane in a storm

With 100,000 pairs on 32 saturated machines, each planner and frontend filled a core, and the leader saved under one epoch a second.
The shares are from that run's profile. The changes were not timed alone.

| cost | share | change |
| --- | ---: | --- |
| The failure detector ran after every batch of a frontend. | 30% of the leader | Between ticks it takes at most a tenth of the time. |
| A planner decoded and freed both copies of each report. | 29% of the leader | It skips the second by its sequence number. |
| A frontend encoded each report for each planner. | 19% of a frontend | It encodes it once. |
| Every edge sent up to eight reports a second. | | A frontend above 85% of its core takes two. |
