# The cluster on many machines

## Problem

The link emulator has no packet loss, no retransmission backoff and one clock, and all its processes share the CPUs. The
many-machine run exists to find what that hides. `docs/performance.md` has the current figures.

## Layout

604 nodes run on 41 machines with 4 vCPUs: chicago 8, dallas 7, houston 6, atlanta 5, miami 5, detroit 4, minneapolis 3 and
tampa 3. Three machines in chicago, dallas and atlanta run a planner and a frontend each. One more plays the load of the
machine that will be destroyed, and receives a copy of its event logs every 5 ms. The round trips are those that
`many_machines.py prepare --local-delay-ms 1` prints. Traffic passes through tunnels that use the machines' own CPUs, with
an MTU of 60,000, so most frames are one packet.

## Runs

| commit | load | CPU | result |
| --- | --- | --- | --- |
| `809cda0` | 25.7 M frames, no fault | | Passed: bill 1.446 of the bound, p99 279 ms, first frame 351 ms. Keyframes took 415 ms, which passed only within a clock tolerance of 30 ms. |
| `3a70b59` | all faults | 80% | Failed. Packet loss and the planners' power loss (next epoch after 10.8 s) did no harm. The destroyed machine ended 16 streams, with a stall of 2.6 s. The partition ended 173, with gaps until 4.6 s after it, a stall of 3.7 s and a storm of epochs. One clock was 50 ms off, which gave a false `unsaved_epoch`. |
| `d48ef57` | a quarter of the channels, at half rate and size | 31% | Passed, with epoch pacing and faster repair replay. No reachable stream ended, but the partition stalled them for 1.73 s, and `end` comes at 1.7 s after the last live frame. |
| `627e7e1` | half of the channels, at half rate and size | 43% | Failed: one keyframe took 410 ms at 7 edges during the packet loss. The partition ended 3 of 1,803 streams. |
| `bf27222` | the same | 43% | Passed, but the partition ended 380 of 1,342 streams, with a stall of 2.6 s. The new leader's machine lost 30 to 40% of its 2 vCPUs to other tenants. |
| `e5384c6` | the same | 42% | Passed. The partition lost no frame at a reachable edge, with a stall of 1.03 s. |
| `729b53f` | the same | 41% | Passed. The partition ended no stream and lost 448 frames of 1,506 pairs, with a stall of 1.46 s. |

One attempt was void because its load was started less than 30 s before its start time.

## Measuring

**Clocks.** Fresh machines were up to 44 ms apart, and drifted by up to 8 ms in three minutes. Each machine now steps its
clock once, from the fastest of 60 UDP exchanges with one reference, and then slews it every 2 s. All stay within 3 ms, so
the tolerance fell from 30 to 5 ms.

**The time of a fault.** A fault took effect up to 1 s after its scheduled time, which is half of the promised 2 s. Every
machine therefore exchanges a UDP timestamp with two others every 25 ms, and `faults.json` has the last one that got through.
A partition begins within 65 ms on all paths, and ends within 171 ms.

## The leader's site was repaired too late

| seconds after the partition | `d48ef57` | `627e7e1`, with twice the pairs |
| --- | --- | --- |
| a new leader | 0.51 | 0.57 |
| the site is declared lost | 1.03 | 0.74 |
| the repair epoch is saved | 1.12 | 0.83 |
| frames lost for each pair below the site | 26 | 7 |

The new leader began its probes only after its election, although it had held the suspicions for 0.25 s.
`failure-detection.md` had rejected detection on followers for a gain of 0.1 s, which I had underestimated: the repair
arrives close to the viewers' timeout, and a stream that ends releases its branch and takes another second to return.
A follower now probes only while its leader has been silent for 0.2 to 1 s, and discards every verdict, so the earlier
objections (three times the probes, and the beliefs of an isolated follower) do not apply.

The cheap reproduction is curlew-300 in 8 metros on one machine with 8 vCPUs, with an eighth of the channels and the three
largest sites isolated in turn. That machine is near saturation, so only the comparison counts. The longest stall after
isolating the second site, which usually had the leader, fell from 3.8, 3.2 and 3.1 s to 1.5, 1.5 and 1.6 s for three seeds.
The first site's stall stayed at 2.2 to 2.3 s, because its repairs climbed the whole backup plane; a pending repair now
yields to a new primary parent.

In the first run the wait for a likely verdict also expired 7 ms before the verdict, so the repair waited 37 ms for another
step. That wait is now 0.5 s instead of 0.4 s.

I considered ending an investigation once a whole site misses its pings. It would gain 60 to 90 ms and drop the probe from
a third site, so I did not build it.

The 3 ended streams were cycles of three pending requests, from a relay to its standby nodes and back, which lasted for the
subscription timeout of 1 s. The same yielding breaks them.

## A busy frontend delayed the repair

At `bf27222` the repair epoch was saved after 1.03 s, but 175 of 476 nodes skipped it, and many of them got a later one
only 0.7 s afterwards. Their only frontend left shared the starved machine, and served about 5 of them per 100 ms. It sent for
3 ms in each iteration of its event loop; I infer that the rest went to the TLS handshakes of the lost frontend's nodes.
Urgent updates now get as much time as the previous iteration took, up to 50 ms. In a model with 40 ms of other work per
iteration, 200 updates of 1 ms take under 0.5 s instead of over 2 s. The next run had no starved machine, so it does not
measure this gain.

## Packet loss broke the delay bound

With 0.5% loss, the p99.99 delay of all frames rose from 110 to 285 ms. The late keyframe had met two stalls of 200 ms or
more in succession. A thin link has too few packets in flight for a fast retransmission, so it waits for the retransmission
timeout, whose minimum is 200 ms on Linux.

Options on 40 plain TCP connections each, with 15 frames a second and 3% loss, in one run of 18,000 frames per row. The
values are the added delay in ms, as p99 / p99.9 / maximum.

| socket options | round trip 16 ms, loss both ways | same location, loss one way |
| --- | --- | --- |
| none | 113 / 695 / 1,514 | 69 / 273 / 711 |
| `TCP_RTO_MIN_US` 50 ms | 149 / 157 / 226 | 61 / 68 / 132 |
| the same with `TCP_THIN_LINEAR_TIMEOUTS` | 149 / 221 / 650 | 61 / 68 / 128 |
| **`TCP_RTO_MIN_US` 20 ms** | 41 / 82 / 183 | 28 / 53 / 68 |

The cost appears against a peer that delays its acknowledgements for the default 40 ms, as an older kernel and the link
emulator do: 0.35% of curlew-24's segments were retransmitted needlessly, and there were 10% more segments. Node CPU per
frame was 382 and 378 µs with the option, and 391 and 335 µs without it.

On the cluster, the p99.99 delay during the loss fell from 285 to 157 ms, and the maximum from 410 to 212 ms.

## Whole metros at full bitrate

`benchmarks/full_load` has its own client, because `relaytree load` stores every frame and cannot play 2,000 connections per edge. The layout
is 25 edges with 8 vCPUs each. Every figure below is from one run, and each round had other machines.

### The first runs

With 1,000 channels, 13 to 50 streams ended without any fault. Three faults ended 1,040, load steps ended 9,913, and the bill was 12% above
that of `simulate`. We blamed the machines, and were mostly wrong. The benchmark had three errors of its own:

- A stride of 3 dropped the kick-off's channel, so those runs had no kick-off.
- Redirected viewers crossed the tunnels between the machines, whose capacity the overlay needs. A request is now played on the machine of
  the edge that it asks. The steered bill that was 10% above the unsteered one has not recurred.
- Nothing measured the machines during a run. Each now records its steal, the lag of a real-time timer, and UDP round trips to the others.

### What the machines cause

| measure | result |
| --- | --- |
| plain TCP within a metro, 1.0 / 1.8 / 2.6 Gbit/s per edge | 0 / 8 / 24 of 25 machines have a p99 above 400 ms |
| steal | 0.3 vCPU on average, and up to 2.5 on one machine |
| stalls of a real-time process; p99.9 of the UDP round trip | at most 25 ms; 25 to 70 ms |
| a Python loop, hot; after a sleep of 5 ms | 110 to 240 µs; 330 to 650 µs. One machine of 44 took 66 and 84 µs. |
| the first touch of memory | 4 to 6 ms per MiB; huge pages and `MAP_POPULATE` gain at most 20% |

So the machines never stall for long, but the interpreter is 3 to 5 times as slow as on a quiet host. An origin with 188 channels used 0.21
core on the quiet machine, and 0.8 on the others. With all 3,000 channels, steered, origins and relay processes are saturated although the network
is not, and 130 to 500 streams end each second. That is why the steered runs play 1,500.

### What the product caused

| cause | evidence | change |
| --- | --- | --- |
| The leader compiled the steering kernels at the first steered viewer. | No epoch for 6 s, and 8,590 viewers waited over 2 s. Local runs have a warm cache. | A test requires `compile_kernels` to reach every kernel. |
| One inbound link lagged, and the relay called itself slow. | 40 ms later all 8 children left all its channels. The standby went from 0.3 to 0.95 core, and was left in turn. | [Measured capacities](overload.md) |
| Those first lags were BBR's PROBE_RTT phases. | See below. | Links restart BBR every 5 s. |
| A standby takes page faults for 3 s of new traffic. | At 5 ms per MiB, that is 0.6 core per Gbit/s. | A thread populates the next block. Alone, on the development machine at 1 Gbit/s: 0.12 to 0.03 of the event loop's time, in three alternating runs. |
| Refusals starved forwarding. | At 1,500 refusals a second per edge, requests got no answer and links lagged. | [A CPU budget for requests](viewer-requests.md) |

| source | load, without a fault | late frames | streams ended |
| --- | --- | ---: | ---: |
| before | 1,000 channels, 90 s | 30,369 | 175 |
| all changes but the restart of BBR | 1,500 channels, steered, 50 s | 8,802 | 14 |
| all changes | 1,000 channels, 100 s | 0 | 0 |
| | 1,500 channels, steered, 100 s | 0 | 0 |

### BBR

Only wide links between metros lagged, and nodes kept measuring their capacity as 130 to 139 Mbit/s. That is four segments of 60,000 bytes per
round trip of 14 ms: the window of PROBE_RTT, which lasts 200 ms and comes every 10 s. A thin link is often idle, and so skips it. With an MTU of
1,500 the link practically stops.

Plain paced TCP between two machines for 40 s, with a round trip of 14 ms. The added delay in ms, as p99 / maximum:

| congestion control | 60 Mbit/s, MSS 1,448 | with 0.1% loss | 300 Mbit/s, MSS 60,000 | with 0.1% loss |
| --- | --- | --- | --- | --- |
| BBR | 40 / 210 | 157 / 222 | 121 / 188 | 83 / 158 |
| CUBIC | 2 / 8 | 20,546 / 20,726 | 130 / 210 | 57 / 133 |
| **BBR, restarted every 5 s** | 2 / 12 | 19 / 34 | 6 / 10 | 16 / 123 |

CUBIC's stalls without loss also came about every 10 s, so the tunnel probably has such phases too. A restart keeps the window and returns to
STARTUP, whose larger gain may lengthen the queue of a full path; that was not measured alone.

### A long tick capped the links

I first suspected that `TCP_NOTSENT_LOWAT`, with one write per poll, capped paced links, and wrongly dropped the idea because few samples had unsent
bytes. The last round showed it. An origin at 0.5 core had megabytes in its shapers, and repeatedly just five segments in a socket. Its
run-queue wait had probably lengthened its tick to 25 ms, while a socket holds 10 ms of the link's rate. The receivers took the backlog for a
full path. Loopback does not pace, so no local run shows this. A node now keeps the shortest tick while a socket is full.

| 1,500 channels, steered, no fault, the same machines | late frames | streams ended |
| --- | ---: | ---: |
| before, 80 s; 50 s | 114,891; 55,179 | 1,586; 1,013 |
| with only this change, 50 s; 90 s | 337; 22,732 | 1; 10 |

In `docs/performance.md`, only the rows with 1,500 channels have this change.

### The later runs

Round B had every change of the table above. Round C had about 50 minutes of later commits, among them cheaper join headroom, and other machines.
Fault rows omit the two faulted edges. Unsteered, the busiest relay was partitioned from all others for good; steered, it was destroyed.

| 25 edges | round B | round C |
| --- | --- | --- |
| 1,000 channels, kick-off: late frames; ends; bill (`simulate`) | 0; 0; 5,038 (4,961) | 32,058; 55; 5,233 (4,514) |
| its three faults: ends; longest stall | 32; 19 s or more | 1,978; 16 s |
| 1,500 channels, steered: late frames; ends; bill (`simulate`) | 0; 0; about 6,500 (6,339) | 22,732; 10; 6,504 (5,836) |
| its three faults: ends; longest stall | 0; 1.1 s | 9; 3.8 s |
| 2 to 5 times the viewers: ends; unanswered requests | 749; 358 | 9,594; 69,198, with lagging clients. Once overdue requests were drained: 0; 41,468. |

The last of those runs ended 488 streams before its first step. What remains:

- **One stall drains a relay.** A lag is reported for 2 s and confirmed after 0.3 s. Round C's kick-off had five drains, the first of a
  machine that lost 3 vCPUs to other tenants. Drains and one rearrangement of the lanes coincide with its excess over `simulate`. The
  run with one connection per pair cost 4,688 against 4,547.
- **The standby's core limits a repair.** It went from 0.4 to over 1 core in the second after the faults, and its children shed.
- **Detours count against a link's join limit,** and the planner does not know them. One shed channel was refused for 19 s.
- **A resume with an `after` of nearly 3 s** can lack replay rate. It is then refused, and its retry gets a gap.

With 102 edges, 1,000 unsteered channels put 2 Gbit/s on a large metro's gateways, and ended over 30,000 streams in 80 s; a run of 1,500 steered ones
was stopped with a p99 of 500 ms. With 1,000 steered ones, the UDP round trips above 100 ms were nearly all between the ends of wide
links, which suggests stalls of the tunnel. The planner then drained up to six nodes at once, and so concentrated the load.

The independent check ran twice on 28 machines, with curlew-300. The first run had 9 feasible refusals and 9 late keyframes. The second kept
every promise, but three streams stalled for 306 to 326 ms after a kill.

### What did not help

`malloc` is 17% of an origin's profile. Encoding its frames into an arena gave 102 and 96 µs per frame against 102 and 107, and a task
of its own for each body then 91 and 99. Neither would let an origin carry 188 channels on these machines, so neither was kept.
