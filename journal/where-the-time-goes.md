# Where the time goes at full size

The main job is curlew with all 500,000 pairs on 1,216 real nodes. One host carries about 6,000 of them, so these questions were put to many machines:

1. Does the cold start still collapse, now that a busy relay keeps forwarding ([update-queue.md](update-queue.md))? What fills the busiest edges, the frontends and the planners?
2. After the changes that this leads to, are 99.9% of the frames live, through the kick-off, a gateway's crash, a site's loss and the leader's loss?
3. Does the kick-off at full bitrate [still end 9,000 streams](whole-network-on-many-machines.md)?

The load and its clients are independent scripts, which are not in this repository. [The release's run](#before-release-9b0c0df9) describes them and the 163 machines.
**Each column is one run, on other machines and with another seed.** A profiler sampled the planners, the frontends and, from the third column on, 120 nodes for 33 s. No frame was wrong or out of order.

## Results

| | 9b0c0df9 | 58d72207 | 81e78f62 | 2d35c2f7 | required |
| --- | ---: | ---: | ---: | ---: | ---: |
| frames within 400 ms, from time 0 | 13.4% | 78.1% | 82.9% | **98.1%** | 99.9% |
| streams ended | 1,617,021 | 1,694,777 | 1,287,712 | 171,119 | only on starved machines |
| the same, until 20 s: the cold start and the kick-off's first 10 s | | 497,000 | 557,000 | 401 | |
| nodes' cores from time 0, of 1,304 | 900 | 587 | 553 | 228 | |
| nodes' CPU time over their kernel time | 15 | 5.9 | 5.5 | 2.4 and 2.5 in two periods without a storm; 3.0 in all | 2.5 |
| busiest frontend, cores | 0.93 | 0.67 | 0.56 | 0.55 | 0.5 |
| Atlanta's pause: p99 until live frames, s | never | 12 | 11 | 3.8 | 1.4 |
| steal from time 0 | 4% | 10% | 9% | 12% | |

### Phases of 2d35c2f7

The limits and the terms are those of [the release's table](#phases). Times are in seconds.

| phase | streams | limit | median | p99 | half of the machines | 90% | last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| cold start | 500,682 | 0.4 | 0.21 | 1.3 | 2.0 | 2.6 | 6.7 |
| later joins, with the kick-off | 40,690 | 0.2 | 0.24 | 2.5 | 3.5 | 7.8 | never (2 streams) |
| the gateway's crash: streams interrupted for over 0.6 s | 4,974 | 0.4 | 2.3 | 3.3 | 1.3 | 3.3 | 3.5 |
| Atlanta's pause: the same | 102,717 | 0.7 | 1.3 | 3.8 | 3.3 | 6.1 | never (5 streams) |
| the leader's pause, during a storm that began 4 s earlier | 46,653 | none | 1.3 | 4.8 | 4.7 | 7.3 | never (33 streams) |
| interruptions that did not begin in a fault's first 2 s | 541,253 | none | 0.98 | 9.3 | never | never | never (375 streams) |

| cores of 1,304 | nodes compute | nodes in the kernel | clients | network | steal | idle | nodes wait for a CPU | busiest edge; frontend; planner |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| cold start | 159 | 60 | 37 | 146 | 194 | 695 | 33 | 0.40; 0.64; 1.55 |
| -10 to 20 s, without a storm | 98 | 69 | 41 | 187 | 158 | 740 | 18 | frontend 0.51; planner 1.24 |
| from time 0 | 152 | 76 | 45 | 178 | 161 | 676 | 44 | 0.39; 0.55; 1.26 |
| 4 s from Atlanta's pause | 226 | 83 | 48 | 167 | 165 | 600 | 82 | 0.58; 0.57; 1.47 |
| 4 s of the second storm | 336 | 94 | 58 | 152 | 148 | 503 | 135 | 0.85; 0.55; 1.58 |

The wait for the disk was under 1 core. Atlanta's verdict came 0.46 s after its pause, and the epoch was saved at 0.80 s.

**Why the last ones were last.** The last tenth of the machines had at most 6% more pairs than the rest, but about twice the steal: 2.1 against 1.0 of 8 vCPUs after Atlanta's pause,
and 1.7 against 0.9 in the interruptions without a fault. At any time, some machines lost 4 to 5 vCPUs.

## What the runs showed

| run | finding | change |
| --- | --- | --- |
| 58d72207 | Machines that held eight gateways saturated first. The busiest edges were standbys, because 95% of a cold start's joins went through one, and then moved. A second run, with only Chicago on 17 machines, gave the nodes' profiles. | [Relay work](relay-cpu-spread.md) |
| the same | A loaded leaf woke 300 to 450 times a second. | [Steady polls](steady-polls.md) |
| the same | Nodes confirmed nearly every epoch at two frontends. | [Epoch delivery](epoch-delivery.md) |
| 81e78f62 | Cheaper steps alone gained little. A storm still had 2.3 million moves and 8.6 million refusals in 100 s: each heal of a partitioned edge moved over 100,000 branches, and each overdue repair searched all links. | [Relay work](relay-cpu-spread.md), [subscriptions](subscription-costs.md) |
| the same | **Wrong guess:** letting every edge relay gave each 115 links, and exposed every edge to every starved machine. | 48 relays |

The last column has those fixes and the longer tick together. Their own gains were measured only on one host or with the planner alone, in the pages above.

## What stands in the way

1. **A starved relay still ends streams elsewhere.** Two storms without an injected fault, from 26 to 42 s and from 88 to 110 s, have about 90% of the ends. Each began beside machines with 5 vCPUs of steal,
   filled some standbys, and ended by itself. Only 24% of all ends were on a machine that had under 10% idle time in those 10 s. A relay that is merely late, for lack of CPU time, keeps its children,
   and their ends wrongly blame "a backlog before a full link". That breaks a promise, and is known issue MM1.
2. **A repair costs more than a join,** not half of one ([subscription-costs.md](subscription-costs.md)). One message for a link's channels, and replays as ranges, were not built.
3. **Most steady joins still take a standby and a move.** Headroom on every thin link would cost about 7 points of the bill.
4. **The interpreter runs with cold caches** after each wake-up, at about four times its warm cost ([join-costs.md](join-costs.md)). The profiles are flat.

More machines were not tried. These were over half idle, and steal, not load, starved them.

## The kick-off at full bitrate

The layout and options of [the earlier runs](whole-network-on-many-machines.md), on 44 other machines, once. The earlier machines had more steal, so the gain is not all the product's.

| first 60 s | 493d9b7c | 2d35c2f7 |
| --- | ---: | ---: |
| frames a second | 548,000 | 571,000 |
| late frames | 3.2% | 0.3% |
| streams ended | 9,210 | 12 |
| refusals | 11,212 | 162 |
| longest stall, s | 56 | 21 |
| edges' cores | 21.5 | 18.3 |
| vCPUs taken by other tenants | 46 | 28 |

The ends name a link that was measured below its load, and most refusals such an ingress.

## Before: release 9b0c0df9

These runs are of 9b0c0df9. No frame was wrong or out of order in any of them, and no process exited by itself.

### All pairs on 163 machines

`whole_network.py` with curlew (seed 91): 1,216 nodes and 3,000 publishers, 5 frames a second at a fiftieth of the bitrate, without TLS, viewer workers
or added delay. 160 shared virtual machines with 8 vCPUs ran the nodes, in order, and three more a planner and a frontend each. Their speeds differed by a factor of 1.6.
All viewers ask from -40 to -10 s, and the kick-off starts at 10 s. A gateway is killed at 62 s, Atlanta is paused from 72 to 80 s, and each planner for 2 s, at 92, 100 and 108 s.
`time_table.py` makes the tables. **Each load ran once.** The planners and one frontend were sampled by a profiler for 38 s.

| | 500,000 pairs | 150,000 pairs |
| --- | ---: | ---: |
| frames within 400 ms, from time 0 | **13.4%** | 99.2% |
| streams ended; gaps | 1,617,021; 1,018,274 | 35,596; 16,664 |
| idle CPU time; steal | 9 to 15%; 3 to 5% | 55 to 63%; 6 to 10% |
| epochs a second | 0.8 | 4 to 12 |

The smaller run's processes started late, so its cold start is not reported.

#### Phases

A stream waits from its request, or from the fault, until a live frame. A machine finishes with its slowest stream. "Never" means that a stream had waited over 2 s when its viewer left or the run ended.
The limits are calculated. A join needs the next frame (0.2 s) and a few round trips of 2 ms, and in a cold start also one epoch (0.2 s). A repair needs
a missed frame and the next one, and after a site's loss one planning step (0.3 s).

| pairs | phase | streams | limit, s | median | p99 | half of the machines | 90% | last |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 500,000 | cold start | 500,156 | 0.4 | 1.5 | never | never | never | never |
| 500,000 | later joins, with the kick-off | 41,064 | 0.2 | never | never | never | never | never |
| 150,000 | later joins, with the kick-off | 12,837 | 0.2 | 0.18 | 2.0 | 2.0 | 4.3 | never (1 stream) |
| 150,000 | the gateway's crash: streams interrupted for over 0.6 s | 281 | 0.4 | 0.74 | 4.6 | 0.8 | 3.5 | 5.6 |
| 150,000 | Atlanta's pause: the same | 21,956 | 0.7 | 2.2 | 5.3 | 4.7 | 7.4 | never (8 streams) |
| 150,000 | such interruptions that did not begin in a fault's first 2 s | 69,771 | none | 0.96 | 6.1 | 6.9 | 9.6 | never (29 streams) |

#### CPU time

Cores of 1,304, from `/proc`. "Network" is the rest of the busy time, mostly the tunnels between the machines. The wait for the disk was under 1 core.

| pairs | period | nodes compute | nodes in the kernel | clients | network | steal | idle | nodes wait for a CPU | busiest frontend; planner |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 500,000 | cold start | 489 | 67 | 52 | 130 | 105 | 457 | 115 | 0.86; 1.7 |
| 500,000 | from time 0, with 65,000 pairs live | 841 | 59 | 72 | 115 | 50 | 161 | 191 | 0.93; 1.7 |
| 150,000 | 0 to 20 s, without a fault or storm | 177 | 50 | 29 | 166 | 115 | 760 | 24 | 0.84; 1.4 |
| 150,000 | from time 0 | 187 | 48 | 29 | 164 | 101 | 768 | 25 | 0.80; 1.3 |
| 150,000 | 4 s from Atlanta's pause | 227 | 50 | 30 | 158 | 94 | 739 | 35 | 0.85; 1.4 |

The nodes' kernel time, which is mostly their reads and writes, is the limit for this design. They take 4.5 times that with 150,000 steady pairs, and 15 times in the collapse.

#### How the collapse began

| time, s | pairs requested | median edge, cores | edges above 0.75 core | machines under 10% idle | frontends, cores |
| ---: | ---: | ---: | ---: | ---: | --- |
| -38 | 50,000 | 0.24 | 17 | 0 | 0.96 to 0.99 |
| -30 | 183,000 | 0.27 | 2 | 1 | 0.65 to 0.98 |
| -24 | 283,000 | 0.36 | 41 | 5 | 0.60 to 0.62 |
| -22 | 317,000 | 0.58 | 157 | 26 | 0.58 to 0.63 |
| -20 | 350,000 | 0.81 | 845 | 138 | 0.64 to 0.69 |

A few dozen edges, probably the relays, filled their one thread while the machines had room. Four seconds later most edges had. Of 1.6 million ends, 1.2 million said
"a node or link on the path delays frames by over 120 ms", and 0.4 million named a full path or ingress. No link was throttled, and an edge's channels total about 30 Mbit/s.
The refused clients then retried 105,000 times a second.

#### Why the last ones were last

With all pairs, every machine was alike. With 150,000, the last tenth of the machines had at most 6% more pairs and 12% more busy time than the rest, but more steal:
2.5 against 0.6 cores after the gateway's crash, and 1.1 against 0.6 after Atlanta's pause. So slower machines explain part of the tail. But the typical machine
also missed the 2 s after Atlanta's pause, with over half of its time idle: it waited for others. Which step it waited for was not traced.

### One host with all nodes

`whole_network.py local --seed 77 --pair-share 0.01 --duration 50`, with a gateway's crash and a site's pause, in three alternating runs on a quiet host: 98.2, 98.5 and 99.9% of the
frames were live, against 0.2 to 1.0% at 5a5796e. No stream ended. But 301 to 3,689 requests were refused, some for CPU time on a host that was 17 to 24% idle, and viewers waited for up to 71 s.

### The same collapse on one host

`dense_edges.py` gives each of 18 edges one CPU. `--merge-count` sets their channels: 1,000 with 4, 1,600 with 10, and 2,300 with the default of 25. A run takes 2.5 minutes.
The pause is `--fault 12:pause:chicago-001:1`, or a like one. The host's speed varied by a third. **Every pause at a steady load of a third of a core collapsed, and none at a quarter.**

| merge count | load or fault | edges' steady cores; afterwards | result |
| ---: | --- | --- | --- |
| 10 | none | 0.34; 0.56 during 55 joins a second | passes: 29,400 pairs, p99 50 ms |
| 10 | `--warm-up 20`: 164 joins a second | 0.34; 0.78 during them | 697 refusals, no end |
| 10 | `--fault 12:kill:dallas-001:0` | 0.34; up to 0.93 | 452 ends, and recovery within 8 s |
| 10 | the pause, twice | 0.33; about 0.9 | **45,421 and 33,408 ends,** and no full recovery in 48 and 38 s |
| 25 | the pause, while the host was faster | 0.33; 0.95 | **41,242 ends,** and no recovery in 28 s |
| 10 | the pause, three times while the host was faster | 0.25 in the one that was sampled; up to 0.70 | 0, 0 and 19 ends; 1,167 to 3,576 gaps; waits of over 2 s |
| 4 | the pause, and later a kill | 0.25; up to 0.66 | 892 gaps, no end |
| 10 | the pause on 16 CPUs, with 8 edges | 0.24; up to 0.75 | 1,423 ends, and recovery within 8 s; passes without the pause |

A steady pair takes 0.21 ms of CPU time a second, and a join 3 to 5 ms, all relays included. So a stream that is ended and resumed costs as much as carrying it for about 20 s.

In the collapse, the writes to viewers fall from 39% to 11% of an edge's samples, and no other function has much. `_update_channel` has 18%, viewers' requests 7%
and `check_load` 6%. Three scans over all channels run for single events: `has_high_priority` (4%), `ViewerCapacity._update_rates` (4%) and `_get_load_kbps` (3%).
