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
| 1 | A paused edge reports within 0.5 s of resuming, and emits no stale backlog | `stall`, `stale_backlog` |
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
| 4 | The active subscriptions of a channel are acyclic at every instant | `loop` |
| guarantees.md | Only a fault of its origin disconnects a publisher; a new publisher replaces a half-open one | `publisher` |
| guarantees.md | No process exits by itself, and all are ready after the last fault | `process` |
| http-api.md | `start=keyframe` begins at a keyframe | `keyframe_start` |
| fault targets | One killed edge costs other edges no frame; the next epoch is saved within 1.5 s of a leader fault | `relay_repair`, `failover` |

Not checked here: that an acknowledgement follows a real fsync (no power loss), corrupt or full disks, five replicas,
that the bill includes every reservation, MPEG-TS, tokens and limits, and drains and other operator calls.

`mutate` inserts 30 violations, at least one of each kind, into a real record, one at a time. All 30 are detected. The
byte limit rejects a record whose reads are 10% larger.

## Runs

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

## Findings

| | what the record showed | cause | state |
| --- | --- | --- | --- |
| A | A restarted replica answered as a follower with `saved_epoch` 25 after 45, for about 100 ms. | It stopped recovering when its log was complete, but before it had applied it. | Fixed in 7ec1816, with a test. |
| B | With every planner dead, one cold join and then a relay kill ended 4 and 12 admitted viewers with `capacity`. | Joins and repairs shared one spare on the standby link. | Reduced in 01205da: room for one join beside the spare, which raises curlew-24 from 1.45 to 1.66 times the bound. More joins on one link can still take the spare. |
| C | A resume whose `after` was about 3 s old waited 1.75 s, or got part of a replay and then a gap 4.4 s after the fault. | The stream started although the missing frames were expiring upstream. | Fixed in 0e2ffff: a stream starts only when its replay is complete. See [viewer-deadlines.md](viewer-deadlines.md). |
| D | Live frames of a `start=keyframe` or `after` stream were 0.56 to 0.94 s late, during or just after a planner outage. | They wait behind a replay that has only the link's spare rate. | Fixed in 0e2ffff, by the same rule. The exemption is gone. |
| E | Refusals after 2.00 s, and 22 pairs with one keyframe at 400 to 540 ms while 600 viewers resumed. | The viewers' own timers were 100 to 200 ms late at those moments. | The refusal timer is 1.65 s, and `end` comes at 1.7 s. The late keyframes were not attributed; mass resumes no longer replay expired frames (4ac3deb). |
| F | A resumed edge wrote two 4.8 s old frames to each of two viewers, 10 ms before `end`. | The frames were sent just before the pause, so they were probably already queued for writing. | Fixed in 0e2ffff, except for a pause that begins between the edge's clock check and its `writev`. |
| G | After an origin's pause of 1.0 s, which overlapped a site's heal, streams were live up to 19 ms after the 2 s, and keyframes were up to 470 ms late. | The backlog takes about 1 s to drain, and the viewers' timers were up to 180 ms late. | Fixed in 00f278a, 4ac3deb and 9a7ccf0: the burst has low priority and is replayed in 150 ms, and a stream that stays late is ended. See [standing-backlog.md](standing-backlog.md). |

## Errors of this checker

Both corrections make it accept more, and nobody else has reviewed them.

- Run 3 also had a `failover`. The trunk between the two remaining replicas was cut, so there was no majority.
- Run 7 first had 9 `stall`s. A later fault upstream shortened the deadline of an edge that was still paused.

The limit of 400 ms on the clients' worst lag is too wide to attribute overruns of 20 ms. Doubling the viewer workers
after run 5 did not remove the lag during mass resumes.

Two of run 4's gaps were for frames 4.7 s old, which the promise exempts. The check accepts such a marker only as a
stream's first record, and was left that strict.

## Review of the changes that made the project's checker or emulator less strict

| commit | change | as strict as the promise? |
| --- | --- | --- |
| cc15ec8, 46a7221 | A restarted replica counts once it can plan | No. It excused every refusal for up to 10 s, although running nodes must keep joining. b26e5f4 now applies the rule for no majority. `slow_heal` is still skipped in that period, also for edges that did not restart. |
| 2818a4e, be3a2e4 | A killed site heals at each process's restart | Yes, up to the spread of the restarts: each one renews the 2 s for the whole site. |
| d759439 | A request ends at its edge's death | Yes. A stall before the kill still counts. |
| 29afc6f | The emulator ends a link that its target closes during a partition | Yes. Later bytes never cross the link, though the sender's `sent_bytes` counts them. |
| 321b1ae | No stall of a cut-off pair is attributed to a later fault | Yes. It changes a statistic and no violation. |
| c405b7a | A cut between the last two replicas is an outage | Yes. They have no majority in the emulator. |
| b26e5f4 | A paused edge's answer is judged from its resumption | Yes. It cannot read the request earlier. |
