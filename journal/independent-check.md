# Independent check of the promises

## Problem and method

The project's checker and load were written together with the product, and later changed to make runs pass. This check
was written from the promises and the manual alone, without reading that checker or load first. It is in
`benchmarks/independent_check/`, imports nothing from relaytree, and its README describes the workload.

`cluster up` wrote no event log, and polled statuses can show a loop that never existed. It gained
`--history-directory`. Loops, fsync order and link bytes therefore rest on records of the product's own processes;
everything else rests on what the clients and the status polls saw.

## Promises

| source | promise | violation kind |
| --- | --- | --- |
| 1 | Frames and gaps cover each sequence number once and in order, also after `after` on another edge | `order` |
| 1 | Payloads and keyframe flags are unchanged | `payload` |
| 1 | Numbers agree on all edges, and never repeat or decrease across publishers and origin restarts | `numbering` |
| 1 | A gap comes only downstream of a fault and within 2 s, apart from the three exemptions | `gap` |
| 1 | A live frame or `end` within 2 s of a fault; keepalives while there is no publisher | `stall` |
| 1 | A paused edge reports within 0.5 s of resuming, unless another fault upstream is active, and emits no stale backlog. For pauses under 1.5 s, this is stricter than guarantees.md. | `stall`, `stale_backlog` |
| 1 | An edge that is cut off refuses; without a publisher the answer is 503 | `wrong_answer` |
| 1 | An edge serves again within 2 s of a heal | `slow_heal`, `feasible_refusal` |
| 1 | A slow reader gets `end` and delays nobody | `slow_reader`, `delay` |
| 2 | p99 delay under the bound for each pair, and for its keyframes | `delay`, `keyframe_delay` |
| 2 | A first frame or a refusal within 2 s; a refusal names the resource and its values | `slow_answer`, `wrong_answer` |
| 2 | No feasible request is refused; no admitted viewer is displaced | `feasible_refusal`, `interruption` |
| 2 | An overloaded run is invalid | `overload` |
| 3 | A majority stores an epoch before it is reported or adopted | `unsaved_epoch` |
| 3 | One number has one hash; saved epochs survive crashes, wipes and rollbacks | `epoch_conflict`, `lost_epoch` |
| 3 | Epochs increase for each name, across restarts; a replica catches up before it answers | `epoch_order` |
| 3 | Nodes serve, join and repair without a majority; a restarted node refuses until there is one | `feasible_refusal`, `relay_repair`, `unconfirmed_start` |
| 4 | The byte limit, in the sender's epoch and in the latest saved one | `byte_limit` |
| 4 | Reservations fit trunks and egress in every epoch | `capacity` |
| 4 | The reported bill is the price of all reservations, in the last epoch | `bill` |
| 4 | The active subscriptions of a channel are acyclic at every instant | `loop` |
| guarantees.md | Only a fault of its origin disconnects a publisher; a new publisher replaces a half-open one | `publisher` |
| guarantees.md | No process exits by itself, and all are ready after the last fault | `process` |
| guarantees.md | Delivered frames have subscription events and link records | `missing_evidence` |
| http-api.md | `start=keyframe` begins at a keyframe | `keyframe_start` |
| fault targets | One killed edge costs other edges no frame and at most 300 ms; the next epoch is saved within 1.5 s of a leader fault | `relay_repair`, `relay_stall`, `failover` |

The manual also promises the following, which this check does not test. Only the project's own tests do.

| source | promise |
| --- | --- |
| 3, epoch-log.md | An acknowledgement follows a real fsync; damaged and full disks; power loss; five replicas; skipped epoch numbers; a follower never deposes the leader |
| epoch-log.md | Epochs are saved whenever one replica reaches a quorum, also after its restart beside a cut trunk. `failover` counts a restarted replica only once it has caught up. |
| 2 | Whether a refused request was infeasible (every request is assumed to be feasible) |
| guarantees.md | A `capacity` refusal without planners comes only after the headroom is used up. This check accepts any such refusal, except at a heal's deadline. |
| guarantees.md, planning.md | The size and duration of the headroom for a heal and its replay. The fault schedule starts no partition or pause of a node near the outage of all planners. |
| operations.md | Drains, rolling restarts and topology changes lose no frame; backups |
| http-api.md, security.md | Tokens, limits, error statuses other than 503, TLS, and the exact timers that lie inside the 2 s |
| forwarding.md, video.md | A publisher above its envelope harms no other channel; invalid bytes close one connection; branches are released; MPEG-TS |
| control-plane.md | Every node has a new epoch within 0.4 s; the epoch rate; the time to the first planned epoch after all replicas restart |

`mutate` inserts 63 violations, at least one of each kind, into a real record, one at a time. The byte limit rejects a
record whose reads are 10% larger.

## The instrument

In the first nine runs the viewers' timers were 100 to 400 ms late in mass resumes. Garbage collection was already off.

| cause | change |
| --- | --- |
| All workers shared one session. Linux divides a busy machine between sessions, so together they weighed as much as one node. | A session for each worker, and `SCHED_RR` for workers, emulators and the fault player |
| A frame was stamped when aiohttp had delivered it, and a request before it had waited its turn in the event loop. | Raw sockets polled every 4 ms, also between new requests; `SO_TIMESTAMPNS`; a request is stamped at `connect` |
| The machine was full: all of curlew-300 leaves 1.3 of 22 cores idle, and none in a mass join or resume. | `--load-share`, which gives every seed the same load. `--channel-share 0.5` had played 65% of the frames. |

The changes were made together, so their separate gains are unknown. The lag is now 1.2 ms at p99 and 35 ms at worst (run 13).

A wrong guess: that a timer at the nodes' priority would show their starvation. In run 11 it was 14 ms late at p99, and
the run counted as valid, while the nodes spent up to 72% of their time in run queues. The scheduler serves an idle
process first. The check now reads `/proc/PID/schedstat`. Its limit, 25% of any second, was set before run 12 between
that run's healthy (7 to 20%) and saturated (30 to 72%) seconds, and was not moved when run 13 missed it by 3 points.

The project's checker got the same rule when its emulators and load got priority. Its limit is 60% of any 2 s, because
the tests must be valid on 2 cores: there, six fault tests kept every promise at 16 to 45%, and three runs of curlew-24
had late frames at 68 to 79%.

The usable load depends on the host. 22 cores were just too few for 40% of curlew-300 (57,000 frames per second, 14.3
cores busy). With the other 10 vCPUs busy, the hypervisor stole 1.9 cores, each frame cost twice as much, and 22% was too much.

## Runs of the first check

All on one shared 32-vCPU machine. curlew-24 has 34 processes, and curlew-300 has 326. "Half" plays 51 of the 100
channels, at full frame rate and size. Every run is listed, apart from one that was stopped during its start.

| run | commit | scenario, seed, duration | faults | frames | result |
| --- | --- | --- | --- | --- | --- |
| 1 | 85ab748 | curlew-24, 1, 70 s | 17 | 0.22 M | failed: 4 `epoch_order` (A), 4 `relay_repair` (B) |
| 2 | 85ab748 | curlew-24, 2, 60 s, aligned | 0 | 0.19 M | passed; worst p99 169 ms |
| 3 | 85ab748 | curlew-24, 3, 100 s | 22 | 0.34 M | failed: 7 `epoch_order` (A), 12 `relay_repair` (B) |
| 4 | 343aebc | curlew-300 half, 4, 120 s | 31 | 9.8 M | failed: 20 `gap`, 1 `slow_heal` (C); 2 `delay`, 24 `keyframe_delay`, 1 `slow_answer` (D, E) |
| 5 | 343aebc | curlew-300, 5, 60 s, aligned | 0 | 7.8 M | invalid: the viewers lagged by 400 ms while 2,900 joined at once; 69 pairs were late |
| 6 | 9b6bf8c | as run 1 | 17 | 0.22 M | failed: 1 `delay` (D), 2 `slow_answer` (E) |
| 7 | 9b6bf8c | as run 3 | 22 | 0.34 M | passed |
| 8 | 9b6bf8c | as run 4 | 31 | 9.8 M | failed: 2 `stale_backlog` (F); 2 `gap`, 1 `delay` (C, D); 16 `stall`, 1 `gap`, 9 `keyframe_delay`, 1 `delay` (G); 1 `slow_answer` (E) |
| 9 | 9b6bf8c | curlew-300 half, 5, 60 s, aligned | 0 | 4.7 M | passed; worst p99 264 ms, and 292 ms for keyframes |

No fault run on 326 processes passed. Every failure in runs 6 and 8 is one of timing: no run had a violation of order,
payload, numbering, epoch hashes, adoption order, capacity, byte limits or loops. In run 8, the three kills of the
busiest relay lost no frame and stalled at most 0.21 s, one of them with every planner dead. During that outage, 30 of
40 join requests were served; the others were refused as `unreachable` or `delay`, which the check excuses because
the relay's kill fell into the same outage.

## Findings of the first check

| | what the record showed | cause | state |
| --- | --- | --- | --- |
| A | A restarted replica answered as a follower with `saved_epoch` 25 after 45, for about 100 ms. | It stopped recovering when its log was complete, but before it had applied it. | Fixed in 7ec1816, with a test. |
| B | With every planner dead, one cold join and then a relay kill ended 4 and 12 admitted viewers with `capacity`. | Joins and repairs shared one spare on the standby link. | Reduced in 01205da: room for one join beside the spare, which raises curlew-24 from 1.45 to 1.66 times the bound. More joins on one link can still take the spare. |
| C | A resume whose `after` was about 3 s old waited 1.75 s, or got part of a replay and then a gap 4.4 s after the fault. | The stream started although the missing frames were expiring upstream. | Fixed in 0e2ffff: a stream starts only when its replay is complete. See [viewer-deadlines.md](viewer-deadlines.md). |
| D | Live frames of a `start=keyframe` or `after` stream were 0.56 to 0.94 s late, during or just after a planner outage. | They wait behind a replay that has only the link's spare rate. | Fixed in 0e2ffff, by the same rule. The exemption is gone. |
| E | Refusals after 2.00 s, and 22 pairs with one keyframe at 400 to 540 ms while 600 viewers resumed. | The viewers' own timers were 100 to 200 ms late at those moments. | The refusal timer is 1.65 s, and `end` comes at 1.7 s. The late keyframes were not attributed; mass resumes no longer replay expired frames (4ac3deb). |
| F | A resumed edge wrote two 4.8 s old frames to each of two viewers, 10 ms before `end`. | The frames were sent just before the pause, so they were probably already queued for writing. | Fixed in 0e2ffff, except for a pause that begins between the edge's clock check and its `writev`. |
| G | After an origin's pause of 1.0 s, which overlapped a site's heal, streams were live up to 19 ms after the 2 s, and keyframes were up to 470 ms late. | The backlog takes about 1 s to drain, and the viewers' timers were up to 180 ms late. | Fixed in 00f278a, 4ac3deb and 9a7ccf0: the burst has low priority and is replayed in 150 ms, and a stream that stays late is ended. See [standing-backlog.md](standing-backlog.md). |

## Review of both checkers

A second reader, who wrote neither the product nor the first check, compared every excuse with the promises.

| earlier change | as strict as the promise? |
| --- | --- |
| No `failover` while a cut separates the last two replicas (this check; c405b7a) | Yes. They have no majority. |
| a31739d: a later fault does not shorten a paused edge's deadline | Yes. A stopped process cannot write. |
| b26e5f4: a paused edge's answer counts from its resumption | Yes. |
| b26e5f4, cc15ec8, 46a7221: a recovering majority is judged like none | Yes, but the rule for no majority was too lax; see below. |
| 2818a4e, be3a2e4, d759439, 29afc6f, 321b1ae: heals of killed sites, requests at a dead edge, closed links, a statistic | Yes, by the first check's review. |

| excuse that the promises do not have | in | now |
| --- | --- | --- |
| Late frames in the first 2 s of a replay | project | Only frames published before the stream's first record are exempt. |
| No `slow_heal` for 10 s after a planner restart | project | Only a restarted node waits for a majority. |
| Each later fault upstream renewed a stall's 2 s | both | Only the edge's own pause does. `end` is always possible. |
| Any refusal within 2 s of a planner fault, or without a majority and with any other fault | both | Only an exhausted resource, a restart, or a loss larger than one edge |
| Keepalives of a cut-off edge whose publisher is silent | both | They do not count. |
| A gap in mid-replay although `after` was buffered when the stream began | project | A violation |
| Any number of stale frames from just before a pause | project | One interrupted write. This check accepts none. |
| The viewer's wait before a heal added to the 2 s; retries later than 1 s after it not judged | project; this | Only the wait after the heal is added. |
| `end`, and late frames at a faulty edge or origin, for the whole fault | this | 2 s from its start, or `end` while cut off |
| Every gap that touches an origin's kill; no `failover` after a save in the first 50 ms | this | One marker for each restart; removed |

These corrections accept more. Each had reported something that did not happen or that the promises allow.

| correction | read by a second reader |
| --- | --- |
| `no_publisher` is right as soon as the publisher has closed | yes |
| Each process of a killed site heals at its own start; a grant logged during a kill ends at once | yes |
| A restarted origin waits for a majority | yes; narrowed after an objection, so that followers' faults excuse nothing |
| A restarted replica counts once it has applied the last epoch, as in guarantees.md | yes, except the later change from the first applied epoch to the last |
| `no_keyframe` is right if the open connection has sent none; a roaming viewer's first request at an edge is no retry | proposed by the author of the product code concerned |
| Project: an edge that is restarted during its pause may refuse connections | yes |

## Runs of the second check

"Wait" is the largest share of a second in which the mean node waited for a CPU; above 25% the run is invalid. Runs 10
to 23 shared the machine with other work. curlew-300 has 321 processes on 22 cores, 322 on 24, and 326 on 32.

| run | commit | scenario, load share, seed, duration | faults | wait | result |
| --- | --- | --- | --- | --- | --- |
| 10 | d48ef57 | curlew-24, 1, 101, 60 s | 8 | | failed: 1 `relay_stall` (H); 3 errors of the checker |
| 11 | d48ef57 | curlew-300, 1, 102, 60 s | 13 | 72% | saturated; over 10,000 violations of timing |
| 12 | d48ef57 | curlew-24, 1, 103, 70 s | 16 | 15% | passed |
| 13 | d48ef57 | curlew-300, 0.4, 104, 100 s | 16 | 28% | invalid; otherwise only one error of the checker |
| 14 | 40999c6 | curlew-24, 1, 111, 80 s | 30 | 44% | invalid; no other violation |
| 15 | 40999c6 | curlew-24, 1, 112, 80 s | 28 | 41% | invalid; 11 `relay_stall`, 5 `relay_repair` (H), 1 `slow_heal`; 219 errors of the checker |
| 16 | 9b748a6 | curlew-300, 0.33, 113, 100 s | 32 | 55% | invalid; 1,083 violations of timing |
| 17 | 943b88b | curlew-300, 0.22, 114, 90 s | 25 | 42% | invalid; 162 violations of timing (F, I, J) |
| 18 | c229e76 | curlew-24, 0.6, 115, 80 s | 21 | 30% | invalid; no other violation |
| 19 | c229e76 | curlew-24, 0.6, 116, 80 s | 25 | 28% | invalid; 2 `relay_stall`, 1 `relay_repair` (H) |

| | what the record showed | cause |
| --- | --- | --- |
| H | Without planners, a relay's kill stalled a channel for 0.7 to 1.3 s, and lost a frame. | A missed keyframe could use only the top of the link's bucket. |
| I | A gap at 29 edges with only the planners paused. | The origin had waited 150 ms for a CPU, and then policed the next keyframe as an excess. |
| J | 93 refusals at 1.5 s in the initial join, with grants at 1.55 to 1.6 s. | The join needed three epochs, and the refusal timer had been lowered from 1.75 s. |
| K | In a run of the project's checker, channels stayed dead after an origin's pause until a planner returned. | The planner deletes the routes of a lost origin. |

H, I, J and K were each changed in the product before the last runs. For K, links into a lost edge or over a lost trunk
still need a new epoch after the heal.

## Last runs of the second check

e862d74 differs from e9a6983 only in the priorities of the test bed. Each run has a new seed. After an invalid run the
load was lowered, and in runs 23, 25, 26 and 28 the mean fault interval was 4 or 5 s instead of 3.

| run | commit, cores | scenario, load share, seed, duration | frames/s | faults | wait | result |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | e9a6983, 24 | curlew-300, 0.25, 201, 100 s | 37,600 | 23 | 38% | invalid; 215 `relay_stall` up to 0.41 s, 1 `feasible_refusal`, 1 `delay` |
| 21 | e9a6983, 24 | curlew-300, 0.15, 202, 100 s | 24,900 | 32 | 41% | invalid; 8 `stall` (L), 91 `relay_stall`, 9 `relay_repair`, 3 `delay`, 7 `keyframe_delay` |
| 22 | e9a6983, 24 | curlew-300, 0.2, 203, 60 s, aligned | 31,000 | 0 | 10% | **passed**; worst p99 203 ms, and 211 ms for keyframes |
| 23 | e9a6983, 24 | curlew-300, 0.08, 204, 100 s | 16,900 | 24 | 19% | **passed** |
| 24 | e862d74, 32 | curlew-300, 0.2, 205, 100 s | 30,500 | 36 | 33% | invalid; no other violation |
| 25 | e862d74, 32 | curlew-300, 0.12, 206, 100 s | 22,200 | 27 | 10% | **passed**; worst p99 176 ms, and 189 ms for keyframes |
| 26 | e862d74, 32 | curlew-300, 0.12, 207, 100 s | 20,400 | 37 | 16% | **passed**; worst p99 214 ms, and 273 ms for keyframes |
| 27 | e862d74, 22 | curlew-24, 1, 209, 70 s | 3,200 | 24 | 1% | **passed** |
| 28 | e862d74, 32 | curlew-300, 0.25, 208, 100 s | 37,100 | 26 | 35% | invalid; 20 `relay_stall` up to 0.34 s |

Every valid run passed, but only at 12% of the scenario's initial frames, plus the flash crowds. The hypervisor stole 1.4 to
3.5 cores during the curlew-300 runs. No run of either table had a violation of order, payload, numbering, epochs, capacity, byte
limits or loops. `mutate` on run 27: all 34 detected. It first failed to start, because no stream had lasted the whole run.

Open:

- L: an edge renews its timer for `end` on frames up to 200 ms above the delay bound. In run 21 a relay's kill made frames
  405 to 603 ms late, their site was isolated 0.45 s later, and `end` came up to 2.12 s after the kill. This does not depend on
  overload. It was found after the last change to the product, and [fixed later](viewer-deadlines.md#frames-slightly-over-the-bound).
- Without planners, the busiest relay's kill stalled viewers for 0.18 to 0.29 s in valid runs, so the 300 ms have little
  margin. Invalid runs exceeded it, and run 21 lost frames at 9 viewers.

## Changes to the fault tests since b837f35

No limit, timing, workload, seed or assertion of the end-to-end fault tests, the fault injector or the load was loosened.

| change | assessment |
| --- | --- |
| 28a72cc turns off the hop margin of a shared host in the switchover test | It restores the test's five-hop chain. Local clusters otherwise plan with that margin, and so with fewer hops than a deployment. |
| Emulators, load, planners and frontends get a larger CPU share | Favourable to the planners, and effective only with `CAP_SYS_NICE`. The rule on CPU wait replaces the timers that it blinds. |
| `test_feed.py`: a slow resume replays 35 frames instead of 60, and a replay that stops is refused instead of ending in a gap | The behaviour changed: a stream starts only when its replay is complete. |
| `test_resume_asks_for_rate_on_every_hop` no longer restarts the origin | It covers less than before. |

## Third check

### Changes to tests and checkers since 3b29220

No limit, timing, workload or seed of an existing fault test or random schedule was loosened.

| change | assessment |
| --- | --- |
| bdfe85c: a replica counts toward the majority only once it can vote | Right. It is the definition in guarantees.md, and the limit of 10 s stays. |
| bdfe85c: a frame that precedes the recorded heal is no `slow_heal` | Right. It met the deadline. |
| 0d2d4f1: up to four viewer workers for mass reconnections | As strict. The requests are the same, and the load's own queue counts less. |
| d724b52: the simulator's planning time fell from 0.2 to 0.06 µs per pair, and from 1 to 0.2 | Still above the times measured on curlew. On curlew-10x, 0.39 s exceeds the measured 90th percentile, but not the maximum of 0.72 s. [A run with the measured times](planning-speed.md) also refused no join. |
| guarantees.md: a heal without a planner majority gets only the join headroom | A known miss of promise 1. Both checkers accept the refusals, so they detect it only if the outage is short. |

Four reports of `slow_heal` were disputed:

| record | decision |
| --- | --- |
| Project, seed 610: served 3.07 s after a heal, after a `capacity` refusal while the planners restarted | Kept. The edge carried five channels before its pause and had room for three after it, because the planner had lowered the reservation. |
| Seed 311: served 3.87 s after a heal; the path crossed a cut trunk, and there was no majority | Kept. Another path existed, and promise 3 includes repairs without a majority. |
| Seed 328: `start=keyframe` was served 96 ms after the new publisher connection's first keyframe | An error of the checker. That keyframe must now arrive within the delay bound. |
| Seed 329: the viewer had live frames after the heal, and its retry after a later cut was judged against that cut's start | An error of the checker. The heal's deadline applies to the stream that was served first. |

Each correction has a mutation, as has the new `bill` check. Nodes have no disk, so each of their restarts is one with an empty disk.

### Runs

Runs 30 to 38 checked 62fe644, on 24 of 32 shared vCPUs for curlew-300 (322 processes) and 6 for curlew-24. Their scenarios were
generated with `--seed 9`, apart from run 36. Run 29 tried the changed checker on 52a96c9. Every run is listed.

```sh
relaytree generate curlew-300 /tmp/curlew-300 --seed 9
python -m benchmarks.independent_check run /tmp/curlew-300 /tmp/check --seed 908 --duration 100 --fault-interval 4 --load-share 0.16
```

| run | scenario, load share, seed, duration, fault interval | frames/s | faults | wait | result |
| --- | --- | --- | --- | --- | --- |
| 29 | curlew-24, 0.6, 900, 60 s, 5 s | 2,400 | | 10% | passed |
| 30 | curlew-300, 0.12, 901, 100 s, 4 s | 20,700 | 29 | 10% | passed; worst p99 230 ms, and 238 ms for keyframes |
| 31 | curlew-300, 0.2, 902, 100 s, 4 s | 28,800 | 27 | 28% | invalid; 5 `relay_stall` up to 0.47 s (M), at a time when the wait was 5% |
| 32 | curlew-300, 0.16, 903, 100 s, 4 s | 23,800 | 31 | 11% | passed; worst p99 297 ms, also for keyframes |
| 33 to 35 | curlew-24, 1, 904 to 906, 70 s, 3 s | 4,300 to 4,600 | 17, 14, 20 | 6 to 8% | all passed |
| 36 | curlew-24 with trunks of 5 Mbit/s and one delay bound of 5 ms, 1, 907, 70 s | 3,500 | 0 | 3% | failed: 288 `feasible_refusal`. 285 are the intended `delay` refusals; 3 are O. |
| 37 | curlew-300, 0.16, 908, 100 s, 4 s | 25,500 | 28 | 11% | **failed**: 2 `relay_repair` and 2 `relay_stall` (M), 8 `relay_stall` (N) |
| 38 | curlew-300, 0.25, 909, 60 s, aligned | 35,500 | 0 | 18% | passed; worst p99 245 ms, and 250 ms for keyframes |

`mutate` on runs 29 and 33: all 37 detected. M and N miss the target for one killed edge, no lost frame and 300 ms, but stay
within the 2 s of promise 1. Both occurred without planners. The causes are read from link records and events, and were not
confirmed by a fix.

| | what the record showed | cause |
| --- | --- | --- |
| M | Stalls of 0.43 to 0.47 s in run 31. In run 37, stalls of 1.32 s and then a gap, 1.57 s after the kill. | The repairing node gets its missed frames at once, but the links below it carry one channel with about 0.3 Mbit/s unused. In run 37 both edges had begun their own repair on a backup link of 13.7 Mbit/s, and cancelled it when live frames returned. |
| N | Stalls of 302 to 324 ms. | The traced standby path had five hops, granted in turn from 0.11 to 0.28 s after the kill. |
| O | Three resumes were refused with `capacity` without a fault; their retries were served. | The path's trunks were fully reserved, and 2 to 4 of about 50 replayed frames were missing after 1.65 s. A direct trunk from the origin was unused, so the requests were probably feasible. |

## Fourth check

Runs 39 to 46 checked 77c55dd, which fixes M for leaves. curlew-24 had 6 of 32 shared vCPUs, with four runs at once, and curlew-300
had 26 (24 in run 46). The test suite ran on the other 6. Scenarios were generated with `--seed 1001`, apart from run 46, which
repeats run 37. Every run is listed, each ran once, and none was invalid.

| run | scenario, load share, seed, duration, fault interval | frames/s | faults | wait | result |
| --- | --- | --- | --- | --- | --- |
| 39 | curlew-24, 1, 1001, 70 s, 3 s | 4,600 | 19 | 14% | passed; worst p99 171 ms, and 170 ms for keyframes |
| 40 | curlew-24, 1, 1002, 70 s, 3 s | 4,200 | 21 | 9% | passed; worst p99 151 ms, and 152 ms for keyframes |
| 41 | curlew-24, 1, 1003, 70 s, 3 s | 4,700 | 19 | 23% | **failed**: 2 `gap` and 2 `delay` (P) |
| 42 | curlew-24, 1, 1004, 70 s, 3 s | 4,900 | 16 | 8% | passed; worst p99 187 ms, and 204 ms for keyframes |
| 43 | curlew-300, 0.16, 1005, 100 s, 4 s | 24,900 | 31 | 10% | **failed**: 9 `relay_stall` of 0.79 to 1.28 s (M) |
| 44 | curlew-300, 0.16, 1006, 100 s, 4 s | 25,300 | 25 | 13% | passed; worst p99 204 ms, and 250 ms for keyframes |
| 45 | curlew-300, 0.16, 1007, 100 s, 4 s | 25,100 | 33 | 7% | **failed**: 38 `relay_stall` of 0.41 to 0.47 s (M) |
| 46 | curlew-300, 0.16, 908, 100 s, 4 s | 25,600 | 28 | 9% | passed; worst p99 221 ms, and 227 ms for keyframes |

`mutate` on run 39: all 37 detected. These runs precede 624acb9, which addresses M for relays. P is not fixed.
Both causes are inferred from subscription events alone.

| | what the record showed | probable cause |
| --- | --- | --- |
| M | In each run, one channel stalled after the busiest relay was killed without planners. No frame was lost, and the 2 s of promise 1 held, but the target of 300 ms did not. | Relays still cancelled their repair. All nine edges of run 43, and the first three of run 45, had children and closed their request to another edge of their site almost at once. |
| P | Two viewers of channel-00007 resumed with `after` at chicago-001 and chicago-003. They got two frames at 24.00 s and then none for 1.39 s. At 25.39 s came a gap of 2 frames and 60 frames over the bound, so the pairs' p99 was 777 and 754 ms. This violates promises 1 and 2. | The origin was paused from 20.43 to 23.76 s, and the leader from 22.34 to 25.23 s. Both edges closed a subscription at chicago-007 as it was granted, at 24.00 s, and were granted by chicago-002 20 ms later. The two frames were lost in that change of parent, and the streams waited for them. The nodes' CPU wait was at most 6% then. |

### Review of the heal rule in f58066f

| change | assessment |
| --- | --- |
| A retry is exempt if its previous stream had a live frame that was sent after the heal | As strict as promise 1. That stream is still checked by `slow_heal` or `stall`, and the retry by `slow_answer`. |
| `start=keyframe` may wait for the first keyframe of the publisher's connection | As strict. That keyframe must arrive within the delay bound, and `slow_answer` still limits each request to 2 s. |

An older part of the rule is looser than promise 1: the start of any node or trunk fault restarts the 2 s, even if it is not
upstream of the viewer. It hid nothing here. On all eight records, `slow_heal` had no violation with the current rule, with the rule
before f58066f, and with only upstream faults restarting the deadline. The checker also accepted 170 refusals as
`no_planner_majority`.

## Fifth check

Runs 47 to 55 checked 624acb9, on the vCPUs of the fourth check. Scenarios were generated with `--seed 1011`, apart from runs 54
and 55, which repeat runs 43 and 45. Every run is listed, each ran once, and none was invalid.

| run | scenario, load share, seed, duration, fault interval | frames/s | faults | wait | result |
| --- | --- | --- | --- | --- | --- |
| 47 | curlew-24, 1, 1011, 70 s, 3 s | 4,000 | 20 | 6% | passed; worst p99 147 ms, and 139 ms for keyframes |
| 48 | curlew-24, 1, 1012, 70 s, 3 s | 4,000 | 11 | 6% | passed; worst p99 135 ms, and 180 ms for keyframes |
| 49 | curlew-24, 1, 1013, 70 s, 3 s | 4,100 | 15 | 10% | **failed**: 1 `gap` and 1 `delay` (probably P) |
| 50 | curlew-24, 1, 1014, 70 s, 3 s | 4,100 | 18 | 5% | passed; worst p99 149 ms, and 175 ms for keyframes |
| 51 | curlew-300, 0.16, 1015, 100 s, 4 s | 23,600 | 29 | 11% | passed; worst p99 175 ms, and 265 ms for keyframes |
| 52 | curlew-300, 0.16, 1016, 100 s, 4 s | 22,600 | 29 | 6% | passed; worst p99 215 ms, and 229 ms for keyframes |
| 53 | curlew-300, 0.16, 1017, 100 s, 4 s | 25,900 | 31 | 7% | passed; worst p99 236 ms, and 280 ms for keyframes |
| 54 | curlew-300, 0.16, 1005, 100 s, 4 s | 24,500 | 32 | 8% | **failed**: 1 `feasible_refusal` (Q) |
| 55 | curlew-300, 0.16, 1007, 100 s, 4 s | 25,300 | 33 | 3% | **failed**: 1 `gap` and 1 `delay` (probably P) |

No run had a `relay_stall` or `relay_repair` (M). P and Q are open.

| | what the record showed | probable cause |
| --- | --- | --- |
| P | In run 49, a viewer of channel-00007 that had resumed with `after` at houston-002 got a gap of 2 frames at 35.07 s, and the pair's p99 was 705 ms. In run 55, one of channel-00008 at chicago-003 got a gap of 1 frame at 59.76 s, with a p99 of 590 ms. | In run 49 the killed origin restarted at 33.41 s, and the edge changed its parent at 33.72 s. Run 55 was not traced. |
| Q | In run 54, tampa-001 refused a live request for channel-00075 as `unreachable` at 71.26 s, after 1.65 s without live data. | Not traced. |

`mutate` on run 47 detected 34 of 37, and none of the three `slow_heal` mutations. They keep only a stream's frames after 11 s,
and the selected stream had closed at 8.96 s, so they inserted no late frame.

## Stricter rules

`mutate` selected any stream with 200 frames. It now requires continuous frames until the first fault, and a second such stream
for `numbering`. Five other mutations also assumed that the first match was suitable. `loop`, `relay_repair` and `relay_stall` now use
a subscription that is active, and `failover` and `unconfirmed_start` insert their own planner fault.

A new comparison with the promises and guarantees.md found these differences. Each row has at least one new mutation, 19 in all.

| kind | what the checker accepted, and now reports |
| --- | --- |
| `slow_heal` | Late service after a fault that was not upstream, a fault or second cut-off that began after the deadline, or a replaced publisher connection |
| `slow_heal` | A viewer that was never served, or was served by a request over 4 s after the heal. This hid refusals without a planner majority. |
| `stall` | No record within 0.5 s of resuming, if the pause was under 1.5 s; cached frames in place of live ones |
| `gap` | A marker for frames sent after the edge's own pause; any marker at a slow reader |
| `delay`, `keyframe_delay` | Late frames until 2 s after the end of the edge's own pause |
| `interruption` | An `end` or a broken connection of a stream that began after the pause or restart |
| `wrong_answer` | An `end` without a reason |
| `feasible_refusal` | Without a majority, a refusal excused by pauses or partitions that had healed |
| `slow_reader` | No `end`, if the edge had been killed before the request |
| `publisher` | An error within 2 s of the return of `cluster start`, but over 2 s after the origin's start |
| `epoch_order` | The same epoch adopted twice without a restart |
| `unconfirmed_start` | Service before the adoption of the latest saved epoch. Grants to children now count as service, so origins are checked too. |
| `missing_evidence` | Frames without subscription events or link records, for which `loop` and `byte_limit` checked nothing |

| test | result |
| --- | --- |
| `mutate` on runs 39, 42, 47, 48 and 49 | All 56 detected on each |
| The same mutations with the previous checker, on run 47 | The 37 older ones detected, and none of the 19 |
| The 16 records of runs 39 to 45 and 47 to 55 | The same violations as before, and no new one. The p99 of run 55 is now 575 ms, because more frames count. |

In those records, 113 viewers got their first frame over 2 s after a heal. Of these, 55 were at a restarted edge that waited for a
planner majority or leader, and 54 had no publisher. Two waited for a keyframe (2.01 s), and two sent their first request after the 2 s.

One difference was kept. When `after` is over 3 s old, the edge's single marker usually extends to the newest frames, and so covers
frames that are under 3 s old. Promise 1 exempts that marker, and http-api.md documents it.

## Sixth check

### Changes to tests and checkers since c1e61e7

A model that had written none of these changes compared each with the promises.

| change | assessment |
| --- | --- |
| ec10b5d, the stricter rules above | One rule had become looser: a stream that began after a heal and ended with only cached frames counted as service, so its retry had no deadline. Corrected; the mutation `slow_heal:cached_frames` was not detected before. |
| 5c0a65e and 4ca1cf8: a killed node's subscriptions close at its own signal | As strict. They already lasted until the kill's start, so no more pairs are downstream of that kill. An injector starts no other fault between its signals. Deadlines still count from the fault's start, and the loop check covers more time. SIGTERM is judged as before. |
| c1bd925: the emulator stops reading a link whose target closed just before a partition | Right. In seed 2012 the target closed at 37.620 s, the source was isolated at 37.626 s, and the reservation was released at 38.31 s. The 149 KB could never cross the link. Bytes that are written into a partition count as before while the target's end is open. |
| ab313a7, `test_heal_headroom.py` | As strict. The two replaced cases asserted limits that the planner no longer has: the retention of 5 minutes, and no headroom between two lost sites. |
| f8e1f00, the "join" case of `test_planner_outage.py` | Not as strict. It shortened the partition from 2.4 to 2.0 s and dropped the stream at half of its declared frame rate. All 8 cases fail without the rate for resumes, but with 2.4 s one of the 4 join cases fails too. In the old case all 40 viewers are served within 0.88 s, 14 of them after an exempt gap. |
| dd359b7 restores that case beside the new one | As strict as promise 1. It has the old timing and workload, and accepts one gap, only once `after` is 3 s old. |

### Disputed reports

These records are of curlew-24, from runs during the fixes.

| seed | report | decision |
| --- | --- | --- |
| 2105 | `end` came 0.62 s after a pause of 0.9 s, and 1.65 s after the origin's kill. | An error of the checker. The origin was dead when the edge resumed, and a running edge would have been silent for as long. While another fault upstream is active, the deadline is now at least 2 s from the earlier fault. |
| 2113 | 11 streams got `end` 0.52 to 0.55 s after their site's pause of 1.1 s. | Kept. A trunk had been cut, but it was not on their chains, and the site had four others. One edge closed a grant of the origin after 4 ms. The 2 s held, but the 0.5 s did not. The project's checker allows 2 s from the pause's start, and would accept this. |
| 2002 | The first keepalive came 0.53 s after resuming. | Kept. |
| 2117 | `start=keyframe` got `no_keyframe` 2.14 s after the origin's restart. | An error of the checker. The first keyframe was sent 80 ms later, and the retry got it 174 ms after that. Only this refusal is now accepted, until that keyframe is as old as the delay bound. The retry is now judged too, with the viewer's retry interval added as for any heal. |
| 2102 | `start=keyframe` was served 2.74 s after a heal. | Kept. The publisher's connection had sent keyframes. |
| 2111 | A restarted edge that got no new epoch had 51 of 53 frames of a keyframe's replay, and refused 2.50 s after its start. | Kept. It misses promise 1. |
| 2100 | 13 streams stalled for about 0.9 s after a relay's kill without planners. | Kept. It misses the target of 300 ms, within promise 1. |

Each of the two corrections has three mutations, and `mutate` on seed 2003 detected all 63. Of 46 stored records, only the reports of
2105 and 2117 changed.

### Runs

Runs 56 to 65 checked dd359b7. curlew-24 had 6 of 32 shared vCPUs, with four runs at once, and curlew-300 had 26 (323 processes). Each
scenario was generated with its run's seed, apart from runs 64 and 65, which repeat runs 54 and 55. Every run is listed, each ran once,
and none was invalid.

| run | scenario, load share, seed, duration, fault interval | frames/s | faults | wait | result |
| --- | --- | --- | --- | --- | --- |
| 56 | curlew-24, 1, 7341, 70 s, 3 s | 3,700 | 18 | 7% | passed; worst p99 153 ms, and 222 ms for keyframes |
| 57 | curlew-24, 1, 7342, 70 s, 3 s | 4,000 | 16 | 5% | passed; worst p99 118 ms, and 145 ms for keyframes |
| 58 | curlew-24, 1, 7343, 70 s, 3 s | 3,700 | 18 | 4% | passed; worst p99 142 ms, and 196 ms for keyframes |
| 59 | curlew-24, 1, 7344, 70 s, 3 s | 4,000 | 22 | 4% | passed; worst p99 165 ms, and 165 ms for keyframes |
| 60 | curlew-300, 0.16, 7345, 100 s, 4 s | 26,300 | 31 | 6% | passed; worst p99 198 ms, and 214 ms for keyframes |
| 61 | curlew-300, 0.16, 7346, 100 s, 4 s | 27,100 | 27 | 4% | passed; worst p99 159 ms, and 137 ms for keyframes |
| 62 | curlew-300, 0.16, 7347, 100 s, 4 s | 23,700 | 34 | 4% | passed; worst p99 278 ms, and 292 ms for keyframes |
| 63 | curlew-300, 0.16, 7348, 100 s, 4 s | 24,600 | 24 | 8% | passed; worst p99 245 ms, and 252 ms for keyframes |
| 64 | curlew-300, 0.16, 1005, 100 s, 4 s | 24,800 | 32 | 10% | **failed**: 1 `relay_stall` of 361 ms (R) |
| 65 | curlew-300, 0.16, 1007, 100 s, 4 s | 25,200 | 33 | 6% | passed; worst p99 218 ms, and 223 ms for keyframes |

No run violated promises 1 to 4, and neither P nor Q recurred. R misses the target of 300 ms for one killed edge, and is open. The checker
accepted 91 refusals as `no_planner_majority`: 84 `not_ready` and 7 `capacity`. `mutate` on run 56: all 63 detected. Seeds 2100, 2111
and 2113 were not repeated, so these runs do not show that their misses are fixed.

| | what the record showed | probable cause |
| --- | --- | --- |
| R | The busiest relay was killed at 65.97 s, without planners. detroit-013 got the next three frames of channel-00093 at 66.16, 66.52 and 66.87 s, the last 830 ms after it was sent. It lost none. The channel's other 298 streams stalled for at most 194 ms. | The edge sent nothing from 66.01 to 66.11 s; it waited 60 ms for a CPU, and the hypervisor stole 2.5 cores. It then read its parent's notices of the lost and the restored path together, and logged no repair request. The missed frames came over its primary link, which has 2,092 kbit/s for a stream of 2,025. Its site's other edges used backup links of about 12,000 kbit/s. This is read from link records and events, and was not confirmed by a fix. |

## Seventh check: real video, steering, slowdowns and backup origins

The check gained its own VBR generator and frame traces, zapping and steered viewers, `slow` and `throttle`, and publishers at
backup origins. It now rejects an `end` while a path remains, and counts the age of `after` at the request. `mutate` detected 66
of its 67 insertions; the other, `overload:wait`, was already present in that record. A model that wrote no product code in this
round made these changes and the runs. It also edited the project's own checker, so the two are no longer by different authors.

### Findings

| finding | found by | outcome |
| --- | --- | --- |
| A resume that waited at a cut-off edge got a gap, although its `after` was buffered at the request | both checkers | fixed: all frames or a refusal |
| Backup trees used the primary's trunks, so a cut without planners ended 43 streams | `run` | standby trees avoid those trunks |
| A backup origin refused subscriptions after a failover | `run` | fixed |
| A stream that outgrew a trunk stayed late, with a gap every 2 s | a black-box case | fixed: `end` with `capacity` |
| Two redirects and a refusal took 2.035 s | `run --steering` | fixed: each hop counts |
| That fix made old resumes look buffered, so they were refused for 3 s after a heal | 17 machines | fixed; repeated on one machine only |
| A stopped sender sent a full bucket after about 60 KB that its kernel had held | `benchmarks.overload` | cause inferred from link records |
| A slow or throttled origin causes gap markers more than 2 s after the fault began | random faults | open |
| On nearly full trunks, overlapping throttles end streams although another trunk has capacity | random faults | open |

### Errors of the project's checker

| error | correction |
| --- | --- |
| Frames for a channel's two origins share a counter, which looked like renumbering | Numbers are compared with each origin's own count. |
| A slowdown's own viewers were judged as after a heal | The heal deadline begins with its end. |
| Without planners, a refused replay was "feasible" at the live rate | Accepted until `after` leaves the buffer. This is looser. |
| A site that reached no frontend was expected to use unreserved capacity | It is judged by its reservations. This is looser, and followed a failed test. |

Two fault runs at once on four cores gave false leads: a restarted planner took 6 s to start, and the runs still counted as valid.

### Last runs

One run each on curlew-300 (324 processes) with recorded frame traces, on 28 vCPUs. Both were valid, and both failed.

| run | violations | cause |
| --- | --- | --- |
| `run` with its `faults.csv` | 132 `interruption`, 17 `keyframe_delay` | All came 1.4 to 2.1 s after a transit site was isolated, with 1,303 pairs below it. The other eight faults had none. |
| independent check, seed 911, 27 faults, `--load-share 0.16` | 18 `stall` | A main publisher left during the outage of all planners. Its backup cannot become active without a majority, so viewers got keepalives for 3 s. |
| the same run | 1 `stall` | A throttled edge had no live frame or `end` until 2.2 s after the fault began. |

## Eighth check: an audit, and several machines

A model that wrote no product code, and never edited the project's checker, compared this check with the promises again.

| the check accepted | now |
| --- | --- |
| `end` for 4 s, and `capacity` for 2 s, after a leader's failure | A majority remains, so only a restarted node's `not_ready` is excused. |
| Any `capacity` refusal without planners | None for a channel that the edge has, and at most 5% of the joins (`join_headroom`) |
| 2 s for each redirect, and 2 s more from a cached frame to a live one | 2 s in all |
| Up to 20 s at a `slow` edge | 2 s and one period of its duty cycle |
| A fault of a channel's inactive origin as an excuse | Only the active origin is upstream. |

These corrections accept more. Each followed a report of something that the promises allow. No other model reviewed them.

| report | seed | correction |
| --- | --- | --- |
| `end` 30 ms after a site's pause of 1.6 s, without planners | 8101 | The first frame after a heal has the delay bound. |
| `end` while three restarted planners shared less than one core | 8101 | Time without an idle core does not count toward a replica's start. |
| `end` over 2 s into a trunk's throttle, without planners | 8110 | It is no `interruption`. `stall` still reports its lateness. |
| `no_keyframe` after a failover | 8111 | Only the active origin's keyframes count. |
| A refusal 0.85 s after one of two paused origins resumed | 771 | The heal deadline applies. |
| `end` when one origin was paused and the other had no publisher | 9302 | No failover was possible. |
| `end` with `no_publisher` when only the inactive origin has a publisher, without planners | | No capacity is reserved from it. Keepalives there are still a `stall`. |

The workload gained slow and throttled origins, slow leaders, frontend kills, publisher jitter, and a heal during the planner outage.
The command `host` plays it on several machines.

### Findings

| finding | seeds | outcome |
| --- | --- | --- |
| A new stream's first large keyframe reached waiting viewers after 406 to 476 ms, without a fault. | 8103, 8105, 8106, 9301 | It was policed. Fixed in c718756. |
| The first keyframe after an origin failover took up to 790 ms. | 8107, 771, 9303 | The backup origin reported the declared descriptor. Fixed in 2d6e682. |
| 2.4 s into a planner outage, the nodes' CPU use rose from 8.5 to 22 cores. | 9301 to 9303 | Every node asked its neighbors for a tunnel. Fixed in e5ad043. |
| A waiting request at a cut-off edge got status 200 with a `move` record. | 8107 | Fixed. |
| A slow origin's frames stayed late without `end`. | 8111 | Fixed in 9c7d136. |
| Behind a throttled node or trunk, `end` came 2.00 to 2.42 s after the fault. | 8101, 8113, 9302, 9401 | Open. The timer starts at the last live frame, and a queue can take 0.7 s to grow. |
| Moving a slow origin's channels to their backups gave late gap markers, and frames up to 1.7 s late 44 s after the heal. | 9401, 9402 | Reverted in aaddfa6. A drain uses the same handover, and this check plays none. |
| A resumed edge wrote one stale frame. | 9403 | Fixed, except for a pause just before `writev`. |
| A first keyframe of 600 KB took 1.1 s to viewers that waited five hops away. | 9402 | Open. The links had the declared rate, and got more one hop at a time. |
| 240 streams ended 1.5 to 1.8 s after the busiest relay was throttled to 47%, although other paths remained. | 9502 | Open. The largest channel stayed on that relay for 1.6 s, and one node even subscribed there. The leader was killed at 1 s, and another relay had just been slow. |

### Runs

curlew-300 with recorded frame traces, each local one generated with its own seed. Every run of this size is listed, as first judged.

| commit | seed | machines | frames/s | faults | result |
| --- | --- | ---: | ---: | ---: | --- |
| before b3df32a | 771 | 28 | 43,000 | 13 | **failed**: 9 `keyframe_delay`; 9 wrong reports of refusals |
| b3df32a | 9301, 9302, 9303 | 1 | 30,000 to 36,000 | 30, 23, 25 | invalid, through the tunnel requests; 19 `keyframe_delay`, 1 `delay`, 1 `stall`, 28 relay stalls of 0.31 s; 9 wrong reports of `end` |
| a0b3f66 | 9401 | 1 | 38,000 | 29 | **failed**: 80 `stall` and 280 `gap`, all behind one throttled origin |
| a0b3f66 | 9402 | 1 | 38,000 | 29 | **failed**: 152 `keyframe_delay`, 70 `delay` |
| a0b3f66 | 9403 | 1 | 34,000 | 25 | **failed**: 1 `stale_backlog` |
| after a0b3f66 | 772 | 28 | 44,000 | 13 | every promise held; 3 streams stalled 0.33 s after a relay's kill (target 0.3) |
| 5f98cd8 | 9501, 9503 | 1 | 35,000, 39,000 | 25, 34 | passed |
| 5f98cd8 | 9502 | 1 | 40,000 | 24 | **failed**: 240 `interruption`, all behind one throttled relay |
| 551e4bb, the final source | 9504 | 1 | 40,000 | 25 | passed |

Of 24 runs of curlew-24 on three cores, five passed and two failed. The other 17 were invalid or discarded, at least nine because
other work ran on the same cores. No valid run violated order, payload, numbering, epochs, capacity, byte limits or loop freedom.

### Changes to tests

The same model read the recent changes to existing tests and to the project's checker.

| change | assessment |
| --- | --- |
| The project's checker | Stricter: it no longer excuses refused replays, sites without a frontend or leader changes. |
| First-plan limits, resumes after a short partition, periodic outage seeds, `simulate`'s overload count, the pacer tests, the stream growth test | Restored to their earlier strictness. |
| The outage simulation restarts a heal's 2 s after a refused replay, in networks that grant no rate | Looser than promise 1, in 8 of 2,000 seeds. The release checked no heal there. guarantees.md lists the case. |
| A resume's expiry may take 1.45 s instead of 1.35 s | Slightly looser, and within the 2 s. |
| The test overlay's hop delay of 70 ms instead of 20 | Right: that field includes the queue delay. |
| 21 pinned seeds became scripted cases | All 21 still passed after their deletion. |

### The released manual

Its commands and both Python examples ran with 0.1.0, and then with this code on the configuration, epoch logs, backup and run history
that 0.1.0 had written. All worked, apart from systemd, ssh and the benchmarks, which were not tried. The epoch's hash, a drain, an event
and the backup's bill were unchanged. The changelog has a step for each removed option and JSON field; no metric was removed. Nodes of
0.1.0 kept serving and joining while their planners and frontends were upgraded.
