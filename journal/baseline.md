# The baseline

Commit `aaf0b90`, tagged `baseline`, is the first on which the main job ran end to end. Later changes are compared with it.
The machine has 32 vCPUs (AMD EPYC) and was otherwise almost idle. Each column is one run with seed 1.

| | `run curlew-300 --no-faults` | `run curlew-24 --no-faults` | `demo` | `demo` on 2 cores |
| --- | --- | --- | --- | --- |
| cores | 32 | 8 | 8 | 2 |
| verdict | passed | passed | passed | passed |
| bill / lower bound | 326.74 / 225.59 = 1.448 | 14.69 / 9.85 = 1.491 | 1.560 | 1.656 |
| worst pair's p99 delay | 318 ms | 53 ms | 55 ms | 155 ms |
| the same, keyframes only | 386 ms | 44 ms | 144 ms | 154 ms |
| p99 time to the first frame | 349 ms | 207 ms | 224 ms | 350 ms |
| longest stall | 302 ms | 71 ms | 753 ms | 871 ms |
| node CPU per delivered frame | 85 µs | 272 µs | 290 µs | 180 µs |
| epochs, and the branches that they moved | 631, 183 | 13, 16 | 36, 41 | 36, 46 |
| refusals, frames in gaps | 0, 0 | 0, 0 | 7, 1,421 | 7, 1,424 |

On 2 cores the relay crash stalled the other edges for 163 ms and lost none of their frames; the demo's gaps are at the
killed edge itself.

Caveats:

- curlew-300 passed once, with 14 ms to spare. The run before it, with a smaller planning margin, had three keyframes of up
  to 416 ms. It used about 22 cores, and failed on 20 and beside other heavy work
  ([first-live-runs.md](first-live-runs.md)).
- Its initial viewers joined at 500 per second. At 2,000 per second the run was invalid and frames were late.
- CPU per frame is mostly the cost of waking up, so it falls as the load per node rises or the CPU gets scarce. Compare it
  only between runs of the same scenario on the same cores.
- The first-frame time includes the warm-up, in which nearly every request waits for an epoch.

## Comparison with `07ac02d`

`relaytree run curlew-300 --seed 12 --duration 86`, which includes the relay crash. The two commits ran alternately, three times each.

| | `baseline` | `07ac02d` |
| --- | --- | --- |
| verdict | failed, passed, failed | passed, passed, passed |
| bill / lower bound | 1.434, 1.426, 1.430 | 1.573, 1.581, 1.578 |
| the same for the first plan of curlew | 1.183 | 1.200 |
| worst pair's p99 delay, ms | 315, 346, 338 | 245, 188, 273 |
| the same, keyframes only | 412, 385, 445 | 312, 269, 324 |
| p99 time to the first frame, ms | 553, 554, 449 | 468, 455, 458 |
| stall after the relay crash, ms | 514, 232, 1,221 | 276, 244, 442 |
| planning time of curlew, s | 2.84, 2.28, 2.47 | 0.80, 0.69, 0.86 |
| node CPU per delivered frame, µs | 109, 102, 105 | 107, 103, 105 |
| CPU time that the host withheld, s | 57, 9, 13 | 56, 8, 53 |

The bill got worse on purpose. The baseline's cheaper plan breaks the delay promise on this seed; the
[join limit](join-limit.md) and a limit of five hops for networks of up to 1,000 nodes keep it. CPU per frame did not move,
because at this load it is the cost of waking up.

## Comparison with `587cf23`

`relaytree run curlew-300 --seed 13` with all nine faults, and `relaytree plan curlew --seed 13`, alternately on a machine with
32 vCPUs that ran nothing else. The seed was new. Four later fixes, of repairs, stream starts and headroom during a loss, are not included.

| | `baseline` | `587cf23` |
| --- | --- | --- |
| verdict | invalid, failed, failed | passed, passed, passed |
| bill / lower bound | 1.478, 1.473, 1.443 | 1.536, 1.537, 1.533 |
| the same for the first plan of curlew | 1.177 | 1.201 |
| worst pair's p99 delay, ms | 1,369, 623, 322 | 244, 218, 228 |
| the same, keyframes only | 1,780, 1,036, 556 | 293, 299, 272 |
| p99 time to the first frame, ms | 1,281, 1,002, 470 | 977, 946, 940 |
| stall after the relay crash, ms | 805, 1,327, 212 | 193, 247, 263 |
| frames lost at reachable edges when a site is isolated | 22,708, 15,548, 13,766 | 22, 1, 16 |
| planning time of curlew, s | 2.27, 2.21, 2.14 | 0.78, 0.80, 0.74 |
| node CPU per delivered frame, µs | 112, 111, 106 | 110, 107, 106 |
| CPU time that the host withheld, s | 99, 21, 2 | 15, 5, 1 |

The host was noisier for the baseline, so the third runs are the fairest pair. In that pair the first frame takes twice as long as
at the baseline. That percentile includes the warm-up and requests during faults; I did not find which of them sets it.

The flash crowds show a regression too. At `b837f35`, the p99 first frame at a new edge was 87 to 403 ms by variant, and the median
delay of earlier viewers 32 to 64 ms. At `87b2296` they are 282 to 478 ms and 63 to 74 ms, on 24 cores instead of 20 or 32. The p99
first keyframe improved from 717 to 1,306 ms to 410 to 536 ms, and every variant now passes. I suspect the join limit, which makes
more joins wait for an epoch, and the tick that grows on a busy machine, but did not separate them.

## Comparison with `cf63662`

`relaytree run curlew-300 --seed 57 --duration 86`, which includes the relay crash, and `relaytree plan curlew --seed 57`, alternately
on 32 vCPUs. The seed was new. The host withheld much more CPU time than in the earlier comparisons.

| | `baseline` | `cf63662` |
| --- | --- | --- |
| verdict | invalid, failed, failed | **failed, failed**, passed |
| bill / lower bound | 1.552, 1.538 | 1.738, 1.710, 1.661 |
| the same for the first plan of curlew | 1.184 | 1.202 |
| worst pair's p99 delay, ms | 380, 323 | 366, 398, 233 |
| the same, keyframes only | 582, 547 | 512, 521, 270 |
| p99 time to the first frame, ms | 900, 603 | 795, 498, 449 |
| stall after the relay crash, ms | 1,360, 1,364 | 344, 523, 333 |
| frames lost at other edges | 6, 8 | 0, 0, 0 |
| planning time of curlew, s | 3.81, 3.62, 3.19 | 0.69, 0.80, 0.72 |
| node CPU per delivered frame, µs | 111, 106 | 128, 128, 111 |
| CPU time that the host withheld, s | 324, 9, 16 | 233, 128, 58 |

Rows with two values omit the baseline's invalid run. Both failures of `cf63662` are late keyframes, at 30 and 49 pairs. Its verdict, bill and
CPU per frame follow the withheld time, which is the probable cause; I did not repeat the runs on a quiet host to confirm that.
All three stalls miss the target of 300 ms, which seed 13 met in [three runs](random-faults.md#last-campaigns).

## The release against the next source

On curlew-300, `python -m benchmarks.full_load local RELAYTREE --seed 4242 --duration 20 --video VIDEO`, which is one outside client for both,
and `relaytree plan curlew --seed 4242`. They ran alternately on 32 vCPUs of an AMD EPYC that ran nothing else. The lower bound is that of
time 0, 243.55. The stall is the longest of any viewer in the 5 s after the busiest relay is killed; without a fault it is 160 to 309 ms.

| video | | `37c27de` | `9d592c5` |
| --- | --- | --- | --- |
| VBR | bill / lower bound | 10.95, 11.26, 11.45 | 4.08, 3.92, 3.93 |
| | p99 delay of all frames, ms | 146, 146, 143 | 153, 148, 148 |
| | slowest first frame before the crash, ms | 294, 267, 301 | 309, 237, 199 |
| | stall after the crash, ms | 254, 170, 251 | 252, 289, 537 |
| | frames above 400 ms after the crash | 0, 0, 0 | 0, 0, 44 |
| | node CPU per delivered frame, µs | 90, 90, 90 | 104, 101, 101 |
| periodic | bill / lower bound | 1.50, 1.49, 1.49 | 1.77, 1.73, 1.73 |
| | p99 delay of all frames, ms | 144, 143, 144 | 152, 152, 151 |
| | slowest first frame before the crash, ms | 160, 173, 183 | 200, 171, 237 |
| | stall after the crash, ms | 245, 234, 167 | 215, 201, 196 |
| | node CPU per delivered frame, µs | 100, 93, 97 | 119, 119, 121 |
| | first plan of curlew-300; of curlew | 1.458; 1.203 | 1.627; 1.207 |
| | planning time of curlew, s | 0.83, 0.75, 0.72 | 1.28, 1.19, 1.25 |

Real video costs 65% less. The periodic bill, the CPU per frame and the planning time are worse. Of the first plan's increase of 41, 33 is on
local links. The probable cause of the CPU time is the worker inside each small node, with its commands and ten reports a second; I did not profile it.

The same comparison with the baseline, at a later commit:

| video | | `aaf0b90` | `ec5d0c3` |
| --- | --- | --- | --- |
| VBR | bill / lower bound | 10.39, 10.54, 10.91 | 4.08, 3.83, 4.02 |
| | p99 delay of all frames, ms | 216, 216, 216 | 155, 143, 151 |
| | slowest first frame before the crash, ms | 262, 201, 265 | 245, 268, 237 |
| | stall after the crash, ms | 236, 182, 514 | 310, 341, 329 |
| | frames above 400 ms before the crash; after it | 22, 13, 7; 0, 0, 32 | 0, 0, 0; 0, 2, 0 |
| | node CPU per delivered frame, µs | 96, 90, 93 | 102, 95, 100 |
| periodic | bill / lower bound | 1.42, 1.41, 1.39 | **4.04**, 1.74, 1.73 |
| | p99 delay of all frames, ms | 234, 226, 226 | **3,397**, 151, 152 |
| | slowest first frame before the crash, ms | 210, 192, 204 | **27,136**, 213, 183 |
| | stall after the crash, ms | 286, 327, 264 | **27,573**, 244, 299 |
| | node CPU per delivered frame, µs | 101, 96, 96 | **158**, 121, 120 |
| | first plan of curlew-300; of curlew | 1.369; 1.195 | 1.647; 1.206 |
| | planning time of curlew, s | 2.79, 2.21, 2.20 | 1.44, 1.42, 1.32 |
| both | CPU time that the host withheld, s | 49, 3, 1 | 20, 2, 1 |

The bold run collapsed before the crash, with 2,767 gaps and 202 ended streams. Its clients lagged by up to 3 s, which makes it invalid. I do not
know whether the host or the nodes' higher CPU use started that; the baseline's first run lost more time to the host and did not collapse.

The same method after the direct viewer write, the cheaper join headroom and the proportional CPU weights. Each pair of columns ran alternately.

| video | | `aaf0b90` | `a39b6e0` | `37c27de` | `5f98cd8` |
| --- | --- | --- | --- | --- | --- |
| VBR | bill / lower bound | 10.38, 10.35, 10.65 | 3.90, 3.85, 3.93 | 11.39, 11.76, 11.52 | 3.80, 3.79, 3.76 |
| | p99 delay, ms | 202, 209, 203 | 138, 129, 128 | 151, 147, 147 | 131, 131, 126 |
| | slowest first frame, ms | 238, 206, 205 | 226, 229, 233 | 316, 406, 346 | 248, 241, 240 |
| | stall after the crash, ms | 234, 393, 545 | 270, 212, 295 | 224, 195, 249 | 225, 261, 214 |
| | late frames | 1, 10, 58 | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| | node CPU per frame, µs | 94, 83, 85 | 91, 88, 92 | 96, 88, 81 | 93, 92, 89 |
| periodic | bill / lower bound | 1.43, 1.41, 1.41 | 1.62, 1.65, 1.70 | 1.49, 1.49, 1.48 | 1.63, 1.61, 1.60 |
| | p99 delay, ms | 237, 230, 224 | 152, 146, 148 | 146, 143, 145 | 150, 152, 145 |
| | slowest first frame, ms | 156, 167, 181 | 207, 225, 259 | 177, 167, 194 | 300, 237, 206 |
| | stall after the crash, ms | 231, 1,335, 255 | 427, 368, 225 | 215, 184, 177 | 208, 196, 249 |
| | late frames | 0, 2,820, 0 | 39, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| | node CPU per frame, µs | 97, 85, 89 | 114, 110, 115 | 95, 87, 88 | 116, 116, 109 |
| | planning time of curlew, s | 2.33, 2.20, 2.09 | 1.31, 1.26, 1.28 | 0.85, 0.74, 0.79 | 1.40, 1.28, 1.25 |

No run collapsed. The CPU time per VBR frame is back within the earlier range, but that per periodic frame is not, so the viewer worker was not
its main cause. Periodic links have little spare rate, and a node that waits for tokens uses the short tick; that is the next thing to measure.
`SCHED_BATCH` for the load workers halved the nodes' time slices on a small cluster, but did not lower their CPU time.

## The baseline, 5a5796e and version 0.2.0

`python -m benchmarks.full_load local RELAYTREE --seed 9146 --duration 20 --channel-stride 3 --video vbr` and `relaytree plan curlew --seed 9146`, in three
alternating rounds on 32 vCPUs that ran nothing else. The seed was new. A third of the channels, 1,263 pairs and 40,100 frames a second, kept the host under
half full. The lower bound is that of time 0, 97.37. Periodic video was not compared.

| | `aaf0b90` | `5a5796e` | `e241d2a8` |
| --- | --- | --- | --- |
| node CPU per delivered frame, µs | 176, 167, 176 | 270, 256, 250 | 240, 243, 230 |
| p99 delay of all frames, ms | 182, 149, 202 | 128, 121, 118 | 118, 135, 114 |
| frames above 400 ms before the crash; after it | 46, 1, 56; 0, 0, 0 | 0, 0, 0; 2, 0, 0 | 0, 0, 0; 0, 0, 0 |
| median first frame before the crash, ms | 147, 101, 120 | 141, 139, 148 | 127, 137, 137 |
| slowest first frame before the crash, ms | 217, 199, 221 | 190, 184, 220 | **297, 911, 634** |
| the same after the crash | 267, 302, 373 | 206, 241, 224 | **980, 1,355, 832** |
| longest stall before the crash, ms | 426, 355, 515 | 155, 135, 187 | 160, 169, 169 |
| the same after the crash | 251, 163, 134 | 253, 186, 210 | 187, 315, 247 |
| bill / lower bound before the crash | 12.8, 13.0, 12.8 | 9.8, 9.9, 10.1 | 8.5, 9.4, 9.2 |
| the same after the crash | 14.2, 13.8, 14.1 | 9.1, 9.2, 9.1 | 7.6, 7.6, 7.5 |
| first plan of curlew, periodic: bill / lower bound | 1.174 | 1.397 | 1.339 |
| its planning time, s | 2.44, 2.35, 2.37 | 1.58, 1.51, 1.55 | 1.29, 1.71, 1.41 |
| CPU time that the host withheld, s | 70, 9, 14 for both | | 2, 98, 1 |

Against `5a5796e`, the CPU time per frame and the bill before the crash are each about 7% lower, and the delay is the same. The CPU time is still 37% above
the baseline's. It is mostly the cost of waking up, so a third of the channels cost more per frame than in the tables above. The bills are high because
links have few channels, and the streams and the whole audience are under 40 s old.

**The slowest first frame is a regression** in all three runs, two of them on a quiet host. The median did not move, and no join was refused.
The same scenario on virtual time, for 25 s without faults, has the effect too: 34 of 39 joins took under 0.07 s, and five took 0.42 to 0.46 s. In the three that I read,
the first parent closed the request at once, and a second one granted it within 16 ms. So the wait comes after the grant. I did not find its cause, nor run `5a5796e` that way.

## Forwarding at `bde68d65`

[The manual](../docs/performance.md#one-edge) has the three rounds. The host withheld 90, 35 and 41 s during `fan-out`, `edge`, `gateway` and the HLS viewers, and 21, 25 and 4 s
during the other profiles and the HTTPS viewers. The first three of the manual's four HTTPS runs are from an earlier commit of this version.

| relaytree's output per CPU second, over | target | rounds |
| --- | --- | --- |
| nginx, `fan-out` | 4 | 3.0, 3.9, 3.4 |
| nginx, `edge` | 2.5 | 1.2, 2.7, 2.1 |
| nginx, `gateway` | 2.5 | 2.1, 2.8, 2.5 |
| nginx, `viewers` | 1.3 | 1.2, 1.4, 1.3 |
| nats-server, `gateway` with TLS | 1.5 | 1.4, 2.0, 1.6 |
| nats-server, HTTPS viewers | 2.5 | 1.6, 0.8, 2.4 |
| nginx, HLS parts | | 0.67, 0.64, 0.50 |

The node was saturated in the first round of `edge` and the first two of the HTTPS viewers, and lost far more than its peers did. I did not separate the host's share in that from the node's.

## Operator commands

[The manual](../docs/performance.md#operator-commands) has the times. The worst surprise is `apply` of one channel, with 9 to 13 s on curlew. Its preview starts new
planner processes and computes full plans. `explain` of a pair without viewers spends 1.2 s even on curlew-24, probably on such a start. A process that stays would save that part, but hold
a second planner's memory on every leader; it was not built.
