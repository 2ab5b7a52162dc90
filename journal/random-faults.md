# Random faults on real processes

The scripted faults passed early, because they come one at a time and last for seconds. Random schedules overlap, and
their durations are log-uniform from 0.2 to 8 s. Nearly every failure below needed a fault shorter than 2 s, or two at once.

## Campaigns

Each run of curlew-24 lasts 45 s. The rows differ in code, seeds and machine, so they show a trend and no more.

| campaign | mean interval | passed | main cause of the failures |
| --- | --- | --- | --- |
| first | 3 s | 9 of 10 | a restarted edge waited for the planning worker |
| second, 12 at once on a busy machine | 2 s | 11 of 24 | the same; late frames after a short pause of an origin |
| third | 3 s | 20 of 24 | late frames after a pause of an origin |
| fourth | 2 s | 23 of 30 | holes of 1 to 4 frames on thin links; a starting node stuck on a silent frontend |
| last, at `dfc2f37` | 2 s | 25 of 30 | a replay after `after` that does not complete; one error of the checker |

curlew-300 ran the same 20 seeds twice at reduced load. First 19 passed, and one had late frames in its warm-up. At
`dfc2f37` 18 passed, seed 10 had one wrong refusal, and seed 20 was invalid because of overload (a repetition passed).

Later campaigns, one run at a time on machines with 8 vCPUs. The independent check played curlew-24 with
`--duration 70 --fault-interval 3`. Both checkers changed between the rows.

| commit | curlew-24 | curlew-300, seeds 1 to 20 | independent check | failures other than curlew-300's warm-up |
| --- | --- | --- | --- | --- |
| `6e52720` | 29 of 30 | 17 | | 223: a healed origin's burst delayed other channels |
| `627e7e1` | 25 of 26, new seeds | | | 249: a stream started inside a resumed origin's burst |
| `1d89837` | 20 of 21, new seeds | | | 313: a second fault during a replay |
| `9b748a6` | 31 of 32, new seeds | 17 | 27 of 32 | 336: a lost origin returned while all planners restarted. Slow replays, stalls over 300 ms, and one error of the independent check. |
| `7359f76` | 28 of 30 | 18 | 10 of 12 | 226: see below. 201: an error of the checker. One wrong refusal reason, and one invalid run. |
| `729b53f` | 30 of 30 | 18 | 12 of 12 | curlew-300 seed 14: late answers and refusals while 15 processes restarted on the saturated machine; not diagnosed further |
| `6ba71de` | 28 of 30 | 20 | 10 of 12 | Open: 216, late frames after an origin's pause; 204, one late keyframe; in the independent check, 302 and 311, a stall of 1.48 s and lost frames after a kill |

Most of curlew-300's failures are frames of 400 to 600 ms in the warm-up, where about 200 joins a second saturate the machine.
A profile of the nodes showed no single cause. As a diagnosis, `--warm-up 8` passed all 20 seeds at `7359f76`; the table keeps
the default.

### Third round

curlew-24 ran on 4 vCPUs and curlew-300 on 8, on virtual machines whose speeds differ by up to 1.5 times. The table
leaves out only the comparisons of seeds 12 and 16 below.

| commit | curlew-24, new seeds | curlew-24, repeated seeds | curlew-300 | independent check |
| --- | --- | --- | --- | --- |
| `3b29220` | 29 of 33 (400 to 432) | 216: 3 of 7; 226: 4 of 5; 204: 3 of 5 | | 311: 6 of 9 |
| `6e3c3bf` | 6 of 6 (500 to 505) | 216: 4 of 5; 204: 3 of 3 | | |
| about `1748dc9` | 63 of 65 (506 to 510, 600 to 659) | 216, 226 and 204: 10 of 10 | 18 of 20 (1 to 20) | 7 of 12 (320 to 331); 3 were invalid on 4 vCPUs |
| `b41c0f5` | 84 of 86 (700 to 785) | 600 and 610: 7 of 8 | 18 of 20 (1 to 20) | 6 of 6 (302, 311, 341 to 344) |
| `bdfe85c` | 130 of 132 (800 to 931) | 730 and 753: 2 of 2; 824 with half of its fix: 3 of 3 | 25 of 28 (21 to 48) | |
| `a5f8ae4` | | 201 to 230: 29 of 30 | 18 of 20 (1 to 20) | |

Seeds above 100 are of curlew-24, and the others of curlew-300.

| seeds | cause | change |
| --- | --- | --- |
| 226, 410, 415, 427, 428 | A node that the saved plan had as lost returned before a new leader's first step. Its pairs got neither a branch nor a refusal. I first suspected lost reports, but the pair counts were right. | The new engine admits them. |
| 216 | The origin was paused before its first frame. Without a timer it missed the pause, so 1.3 s old frames got a current origin time. | Origins always run their timer, and backdate new streams too. |
| 216, again | Stale frames reached a link whose child was granted after the `CatchUp`, and crawled for 0.8 s. | A sender asks for rate for any queued low-priority bytes. |
| 204 | After a 5.6 s pause without planners, viewers asked for the whole backlog, and moves replayed it as repairs. The next keyframe met three empty buckets. | Frames that waited over 3 s are expired at the origin. Viewers' replays also got a queue of their own; the gains were not separated. |
| 824 | An origin was paused for 0.34 s, sent a keepalive and was isolated. `end` came after 2.01 s. I first blamed its frames' origin times, but none had arrived. | Backdating and the keepalive's wait start at 0.15 s instead of 0.4 s. |
| 600, 610, 877 | An edge or site healed during a planner outage. | It [keeps join headroom](standby-plane.md#a-heal-during-a-planner-outage). That was too little for 610 and 877, so it now also keeps [its last demand](standby-plane.md#headroom-for-the-last-demand). I proposed to excuse this in the checker; a second reader refused, because the planner could keep the reservation. |
| 11 | The first of 66 cached frames expired while it was partly sent, and no `ReplayLimit` followed. The edge's fallback used the declared frame rate. | Both are fixed. |
| 12, 16 | Refusals after 2.0 to 2.3 s in a mass retry. The only viewer worker ran up to 160 ms late, several times in a row. | A pair that the plan refuses is answered at 1.3 s, and 392 pairs get three workers. On a faster machine seed 16 never had late refusals; the worst lag fell from 53 to 104 ms to 46 to 50 ms. It passed 2 of 3 runs before and 3 of 3 after. |
| 753 | Two refusals after 2.07 s. The viewer worker alone stopped for 242 ms. | **Open**. Garbage collection took at most 41 ms in two other runs. |
| 24, 28, 44 | Frames of 400 to 880 ms without a fault upstream, all on one machine: in the warm-up, in an epoch that changed 256 links, and while the planners restarted. 44 also had late answers. | **Open**. The steady load takes 5.5 of 8 vCPUs. Waiting viewers no longer poll every 25 ms, which saved about half a vCPU in one pair of runs of seed 12. |
| 3, 19 | In the last campaign, again on one machine: frames of up to 704 ms and one refusal, around the warm-up. | **Open**, as above. |
| 209 | A publisher had started during its origin's pause, and the planners were restarting. An edge started a stream on stale frames, and without rate they ended in a gap 3.7 s after the fault. | [No stream starts on a stale frame](#a-stream-that-started-on-a-stale-frame). |
| 14 | Checker: a frame came 2 ms before the last emulator confirmed a heal, and was measured from the fault's start. | Corrected. |
| 730 | Checker: a replica that had applied its old log counted toward the majority, although it could not vote. | Replicas log their recovery. |

The independent check's `slow_heal` in seed 311 recurred once in nine runs, with 3.87 s. One replica had been wiped, and a cut
trunk separated the other two. Only the empty replica reached all three, and it cannot win an election, so no epoch routed
around the cut until it healed. A candidate now [fetches a newer log](epoch-log.md#non-transitive-partitions); the seed itself was not repeated. Its reports in seeds 328 and 329
were errors of that checker.

### A stream that started on a stale frame

In seed 209 the origin was paused from 8.96 to 11.20 s, and its publishers reconnected at about 9.12 s. The origin assumed that
they had started with the pause, so it overestimated every wait and marked the frames up to 11.45 s as stale. Their
origin times were within the delay bound, so chicago-002 started a stream on frame 828. Frames 829 to 833 took up to 716 ms,
834 to 837 never came, and the live frames from 838 on waited for them. The channel's four other edges started on 838, after
65 ms. `test_stream_does_not_start_on_a_stale_frame` reproduces the gap in all 8 cases on the earlier code.

| option | result |
| --- | --- |
| **Chosen:** an edge starts no stream while its newest frame is stale or excess. | The 8 cases pass. A start can take 250 ms longer after such a pause, and waits for the next conforming frame or keepalive during an excess. |
| **Chosen:** after its first frame that is not stale, the origin marks no other. | Otherwise jitter around the 60 ms threshold lets stale frames follow the one on which a stream started. Only a unit test showed this. |
| The origin ends the burst when frames arrive at their normal interval. | Not built. The burst's last frames would still be stale and within the bound. A burst that is read in chunks could also end it early, which was the symptom of seed 216. |

With both changes and the [overdue frames](forwarding-protocol.md#the-latest-schedule-counts) of `39caa39`, all 11 runs on
4 vCPUs passed: 209 four times, and 204, 216, 226, 824 and 1001 to 1003 once each. I did not measure how often 209 failed
before, so the deterministic test is the stronger evidence.

**Open:** the overestimate remains. Those frames have too early an `origin_time_us`, and a stream that was already open
receives them at low priority.

## Faults of the product

| symptom | cause | fix |
| --- | --- | --- |
| A gap marker 2.3 s after a cut | Each slowly replayed frame restarted the gap timer. | The deadline counts from the start of the outage. |
| No live frame for 2.2 s after an origin was paused for 1.3 s | Frames that had waited in the publisher's socket got a fresh origin time, so edges took them for live. | The origin backdates them. |
| `not_ready` for 3 s after all planners restarted | A node's first epoch needed the worker, which was loading numba. | The leader grants a start without it. |
| `not_ready` for 5 s beside a healthy majority | A starting node had one connection, to a paused frontend. | It opens a second after 0.4 s. |
| A gap without any fault, in the warm-up of curlew-300 | A node moved to a path that was 4 hops shorter. It forwarded the one frame in between at replay priority, which starves on a link with 3% spare. | Such frames are forwarded as live frames. |

**Incomplete replays.** A viewer resumes with `after`, usually at an edge that has just restarted, and the replay gets too little
rate. It then stops midway with a gap, or the request is refused. Seeds 201, 204, 207 and 209 of
`relaytree run curlew-24 --duration 45 --fault-interval 2 --random-faults N --seed N` showed it. Two fixes followed, for a
resumption across an origin restart and for a replay that expires in its queue; they were not enough. A stream now
[starts only when its replay is complete](viewer-deadlines.md), and the four seeds pass at 7d52087.

## Faults of the checker

| wrong report | correction |
| --- | --- |
| The nodes of a killed site restart one after another, and the first were judged as still dead. | A heal has one step per process. |
| A request that waited in a paused edge's socket counted as accepted by a cut-off edge. | It is judged from the resumption. |
| An edge that dies with its machine sends no reset, so its viewers seemed to stall. | The request ends at the kill. |
| A replica counted toward the majority from its process start. | It counts once it has caught up and loaded its worker, and at the latest 10 s after the last planner or trunk fault. |

The last one is a reading of the promises, and it has a cost: after all replicas restart, repairs that need an epoch wait
about 4 s for the election and the worker. My first version excused every refusal in that time, which was laxer than the
rule for having no majority at all. A review caught it, and both cases now share one rule.

## Thirty minutes

Memory and descriptors were flat in both runs. I first compared medians of disk use and saw 20% growth, but the log is a
sawtooth between compactions and wipes; its peaks were 12.6 to 13.0 MiB in one run and 12.4 to 13.3 MiB in the other.

Neither run passed the checker, and both used code from before most of the fixes above. The first shared its machine with
the 1,216-node runs. It also found that a link which was deleted with an empty bucket came back with a full one, 844 s
later; that had been fixed meanwhile. The second had three incidents in 234 faults: the paused origin above, a link that
was 4.8 KB over the latest saved epoch in 6.6 s, and refusals for some seconds because a link required 51 Mbit/s, far more
than its channels' declared rates. The last was the [envelope meter](envelopes.md#pauses-of-the-origin).

The record of the byte limit was not kept, so its cause is inferred. Only the saved epochs were exceeded, for about the
length of a restart. A killed sender's links were deleted 0.3 s after its death, and the new process started them with
full buckets: two bursts with almost no reserved time between them. The planner now deletes a link only after the
time that refills its bucket. The one exception is a running sender's link whose capacity another link waits for.

Five later runs: seed 2 passed at `d48ef57` and `26dae95`, and seed 3 at `1d89837`. Seed 1 failed at `6e52720`, where 7 viewers
resumed 2.4 to 2.6 s after a heal because their replay was too slow, and passed at `9c55c38` with the faster replay.

## Open: a move during a loss of the planners

Seed 226 of curlew-24 failed at 7359f76. An origin had just restarted, a relay moved to a link with an empty bucket and no spare,
and the planners lost their majority 20 ms later. Four frames never arrived, and the gap came 3.4 s after the origin's kill.
My reading of the event log, not reproduced: they were queued at low priority at the old parent, which the relay closes as soon as the
frames around the grant are contiguous. Keeping that parent until older holes are filled would freeze the watermark for up to
0.5 s, and delay grants to other children. I did not try it.

## Campaign at `77c55dd`

curlew-24 passed seeds 201 to 230. curlew-300 passed 16 of seeds 1 to 20, on the same kind of machines as before. All four pass in [the next campaign](#last-campaigns).

| seed | violations | cause |
| --- | --- | --- |
| 11 | one keyframe 23 ms late in the warm-up | Not traced. The nodes waited for a CPU for up to 27% of the time. |
| 14 | late frames from the warm-up on, 114 late answers, one stall | Not traced; 36%. |
| 16 | ten `slow_heal`, about 2.4 s | A site healed while two planners restarted. The branch was granted after 0.1 s, but the viewer's `after` needed 86 cached frames, and 53 had arrived at the timeout. The retry was served. An edge cannot skip cached frames, because that gap would be over 2 s after the fault. |
| 7 | one `missing_evidence` | The frame was sent 12 ms after the recorded start of its site's kill. The checker takes that time as the death of every node in the site, which is probably too early. |

The independent check's seeds 1003 and 1013 share a defect, [since fixed](missing-frames.md). An origin returns, and a subscription that outlived the
outage recovers. A viewer with `after` starts at once, and about 30 ms later its edge or that edge's parent is granted by another
parent. Two frames that were sent about 0.1 s before the start never arrive. I would next check whether the stream starts before
the edge knows the newest sequence number, and whether the second grant drops the request for those frames. The defect first
appeared after `a6ed525`, `39caa39`, `1b03ecc` and `77c55dd`; I did not bisect, so it may be a regression.

## Last campaigns

These ran on one machine of 32 vCPUs, about twice as fast per vCPU as the earlier ones. curlew-300 had 15 or 16 of them instead of 8,
so seeds 11 and 14, which failed on saturated machines, may pass for that reason alone. Seed 7 was an
[error of the checker](promise-checker.md#the-kill-of-a-site-is-not-one-instant), and seed 16 [a defect](missing-frames.md#other-findings-of-the-same-campaign).

| commit | checker and scenario | seeds | result |
| --- | --- | --- | --- |
| c1e61e7 | independent, curlew-24, a fault every 3 s | 1003 and 1013, twice each | all invalid: the host withheld half of the CPU time |
| d3c3c0d | the same | 1003, 1013, 2001 to 2016 | 16 of 18. 2002 lost a keepalive, and 2012 was an [error of the emulator](local-cluster.md). |
| 727c965 | project, curlew-300 at reduced load | 1 to 4, 7, 11, 14, 16 | 8 of 8 |
| 4ca1cf8 | project, curlew-24 | 231 to 246 | 16 of 16 |
| 4ca1cf8 | independent, curlew-24, a fault every 2 s | 2100 to 2129 | 24 of 30. 2105 was invalid, 2117 an error of the checker and 2102 the unknown keyframe. 2100, 2111 and 2113 are below. |
| final source | independent, curlew-300 at 16% load | 2201 to 2205 | 5 of 5 |
| final source | project, curlew-300 at reduced load | 1 to 20 | 20 of 20 |
| final source | project, curlew-300 at full load with its faults.csv | 13, three times | 3 of 3 |
| final source | independent, curlew-24 | 2002, 2012, 2102 | 3 of 3 |

The full runs cost 1.553, 1.567 and 1.560 times the bound, against 1.53 at 587cf23. The fault-free bill is unchanged, so the
probable cause is the replay rate that the plan now keeps for 3 s after a loss; its estimate was 0.7%.

Three findings are **open**, and guarantees.md lists them as limits.

| seed | finding | bottleneck |
| --- | --- | --- |
| 2100 | 13 streams stalled 0.86 to 0.92 s after a relay kill without planners. No frame was lost. | The backup link ran at about 90% of its reservation, and a repair leaves tokens for live keyframes. |
| 2111 | A `start=keyframe` request was refused 2.5 s after its edge restarted, with 51 of 53 frames replayed. | The edge got no epoch for 2 s while two trunks were cut, so the replay had no extra rate. |
| 2113 | `end` came 0.52 to 0.55 s after a site resumed from a pause of 1.1 s. The 2 s held. | The repair apparently moved onto a trunk that had been cut 0.1 s before the resumption. |
