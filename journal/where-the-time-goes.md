# Where the time goes at full size

The main job is curlew with all 500,000 pairs on 1,216 real nodes. One host carries about 6,000 of them, so these questions need many machines:

1. Does the cold start still collapse, now that a busy relay keeps forwarding ([update-queue.md](update-queue.md))? Which functions fill the busiest edges, the frontends and the planners?
2. After the changes that those profiles lead to, are 99.9% of the frames live, through the kick-off, a gateway's crash, a site's loss and the leader's loss?

At 9b0c0df9, 160 machines with 8 vCPUs were 85 to 91% busy with all pairs, so no smaller cluster answers them.
The first run failed to sample the nodes. A second one, with only the largest metro on 16 machines, asks what an edge costs on such machines without the rest of the network.
A third repeats the first after the first changes, to find the next bottleneck.
A fourth answers the second question. A fifth repeats the kick-off at full bitrate on the 44 machines of [its first run](whole-network-on-many-machines.md): does it still end 9,000 streams?

# Release 9b0c0df9

These runs are of 9b0c0df9. No frame was wrong or out of order in any of them, and no process exited by itself.

## All pairs on 163 machines

`cases/large/whole_network.py` with curlew (seed 91): 1,216 nodes and 3,000 publishers, 5 frames a second at a fiftieth of the bitrate, without TLS, viewer workers
or added delay. 160 shared virtual machines with 8 vCPUs ran the nodes, in order, and three more a planner and a frontend each. Their speeds differed by a factor of 1.6.
All viewers ask from -40 to -10 s, and the kick-off starts at 10 s. A gateway is killed at 62 s, Atlanta is paused from 72 to 80 s, and each planner for 2 s, at 92, 100 and 108 s.
`time_table.py` makes the tables. **Each load ran once.** The planners and one frontend were sampled by a profiler for 38 s.

| | 500,000 pairs | 150,000 pairs |
| --- | ---: | ---: |
| frames within 400 ms, from time 0 | **13.4%** | 99.2% |
| streams ended; gaps | 1,617,021; 1,018,274 | 35,596; 16,664 |
| idle CPU time; steal | 9 to 15%; 3 to 5% | 55 to 63%; 6 to 10% |
| epochs a second | 0.8 | 4 to 12 |

The smaller run's processes started late, so its cold start is not reported. Two such runs and the cluster's start took 277 core-hours.

### Phases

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

### CPU time

Cores of 1,304, from `/proc`. "Network" is the rest of the busy time, mostly the tunnels between the machines. The wait for the disk was under 1 core.

| pairs | period | nodes compute | nodes in the kernel | clients | network | steal | idle | nodes wait for a CPU | busiest frontend; planner |
| ---: | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| 500,000 | cold start | 489 | 67 | 52 | 130 | 105 | 457 | 115 | 0.86; 1.7 |
| 500,000 | from time 0, with 65,000 pairs live | 841 | 59 | 72 | 115 | 50 | 161 | 191 | 0.93; 1.7 |
| 150,000 | 0 to 20 s, without a fault or storm | 177 | 50 | 29 | 166 | 115 | 760 | 24 | 0.84; 1.4 |
| 150,000 | from time 0 | 187 | 48 | 29 | 164 | 101 | 768 | 25 | 0.80; 1.3 |
| 150,000 | 4 s from Atlanta's pause | 227 | 50 | 30 | 158 | 94 | 739 | 35 | 0.85; 1.4 |

The nodes' kernel time, which is mostly their reads and writes, is the limit for this design. They take 4.5 times that with 150,000 steady pairs, and 15 times in the collapse.

### How the collapse began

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

### Why the last ones were last

With all pairs, every machine was alike. With 150,000, the last tenth of the machines had at most 6% more pairs and 12% more busy time than the rest, but more steal:
2.5 against 0.6 cores after the gateway's crash, and 1.1 against 0.6 after Atlanta's pause. So slower machines explain part of the tail. But the typical machine
also missed the 2 s after Atlanta's pause, with over half of its time idle: it waited for others. Which step it waited for was not traced.

## One host with all nodes

`whole_network.py local --seed 77 --pair-share 0.01 --duration 50`, with a gateway's crash and a site's pause, in three alternating runs on a quiet host: 98.2, 98.5 and 99.9% of the
frames were live, against 0.2 to 1.0% at 5a5796e. No stream ended. But 301 to 3,689 requests were refused, some for CPU time on a host that was 17 to 24% idle, and viewers waited for up to 71 s.

## The same collapse on one host

`cases/large/dense_edges.py` gives each of 18 edges one CPU. `--merge-count` sets their channels: 1,000 with 4, 1,600 with 10, and 2,300 with the default of 25. A run takes 2.5 minutes.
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
