# Epochs and confirmations only where something waits

## Problem

With 1,216 real nodes the busiest of three frontends took 0.8 core for 150,000 pairs, and 0.65 to 0.93 for 500,000. The target is 0.5. The benchmark's simulated nodes had shown 0.38.

A recording of one frontend in a cluster of 18 real edges showed the difference. During a cold start with 8 epochs a second, each node got 8 updates a second from each
frontend, and sent each 9 reports. A real node reported after every update with a link row, and whenever a detour began or ended. The simulated one reported only a
lowered limit. It now follows the first rule, and the benchmark prints the busiest frontend instead of the mean. It still has no detours, late pairs or data plane.

**The limit.** A frontend's socket calls, TLS and wake-ups were about half of its profile, and no function of its own had over 8%. A report with its answer takes about 0.12 ms here, and twice
that on the shared machines. With 811 connections, the periodic reports alone are then 0.1 and 0.2 core. So the number of messages had to fall, and not their cost.

## Design

[The manual](../docs/control-plane.md#large-networks) has the rules. Networks of up to 128 nodes are unchanged.

- The planner knows who waits: the paths of blocked and unserved pairs, the targets of awaited moves, and the senders of unreleased links on a full resource while a raise waits.
- A node's other changes are paced, and its other confirmations go with the periodic report. It reports the end of a blocked join at once, because the next confirmation no longer does.
- One frontend carries a node's urgent traffic. The other stays complete through merged reports, which the protocol already had for slow receivers.

| option | why not |
| --- | --- |
| Throttle at 0.4 core instead of 0.85 | It meets the target by delaying blocked joins and suspicions by up to 1 s, while the core has time. |
| One flag for the whole network while a raise waits | One full trunk would restore the old load. |
| A parent asks for the epoch when it refuses a join | Each hop of a path would add a refusal and a retry. |
| Only the primary frontend sends urgent epochs | A parent notices a hung frontend only with its next report, up to 1 s later. |
| Forward reports without decoding | Every planner would have to validate them, against a topology that may be behind. Encoding them again was 2% of a frontend, and the rest of that cost was one field. |
| Adopt only the changed links at a node | An adoption was 0.3% of a real edge's samples, and its reports 1.4 to 7%. It still visits all links, and each channel of a site whose local trees changed. |

None of these was built.

## Each change's own gain

| change | method | before | after |
| --- | --- | --- | --- |
| Pacing, deferred confirmations and the primary frontend | 16 real edges with the threshold at 8 nodes, one run each: reports a second at one frontend, while channels are first watched; while they spread | 65; 54 | 30; 11 |
| | the benchmark, in the surges after a cold start, one run each: reports; updates; cores | 2,700; 2,530; 0.40 | 850; 900; 0.25 to 0.28, with 7.5 instead of 4.6 epochs a second |
| An epoch's link keys are grouped by node once, not for each base epoch. Pacing had raised the bases to ten. | `create_update` in the frontend's profile; the two runs' epochs differed in size | 29% | 7% |
| | 405 updates of a site's loss, from eight bases | 22 to 26 ms | 12 to 17 ms |
| Late pairs are packed bytes | half of all pairs late: a frontend decodes, checks and encodes a report | 46 µs | 23 µs |
| The health sample groups them in arrays, with equal findings. It held the interpreter's lock in 25 to 40% of each planner's samples, and now has a budget of a fifth of the time. | the same reports: one sample | 0.8 s | 0.16 to 0.2 s |
| The worker does not get the fields that only the operator reads | not timed | | |
| `check_members` filters by a hash first. It was 28% of the worker in a storm. | a million keys against 100,000 | 144 ms | 22 to 31 ms |
| A step that returns an entry computes no deadline | the worker's profile in a storm | 11% of a step | not called |

All but the last two changes, in three alternating runs of the benchmark on 4 vCPUs, which the cold start and the storm saturate:

| | before | after |
| --- | --- | --- |
| busiest frontend, cores | 0.29, 0.23, 0.24 | 0.18, 0.17, 0.17 |
| its reports; updates a second | 1,720 to 1,800; 1,860 to 2,040 | 800 to 820; 890 to 970 |
| blocked join, p99, s | 0.98, 0.26, 0.31 | 0.29, 0.17, 0.18 |
| a cold start in which every join is blocked, cores | 0.37, 0.37, 0.36 | 0.32, 0.33, 0.33 |
| a storm, one run: epochs a second; blocked join, p99; cores | 1.6; 3.7 s; 0.29 | 3.1; 2.2 s; 0.27 |

With 1,216 real nodes and all pairs, one run each, the frontends fell from about 0.67 to 0.55 core, and took 0.8 in the first 10 s of the cold start. Both runs were in a standing
overload, and the second also had changes to the nodes. **So the target is not shown.** In an overload nearly every node waits, and the design saves only the second copy of each report.

## Costs

- A hung primary frontend delays a blocked join by about 0.1 s. Before, a frontend's failure delayed nothing. A report that it has acknowledged and not yet forwarded, within 4 ms, waits up to 1 s.
- A reservation that nothing waits for is released up to 1.5 s later, and join headroom is renewed up to 0.5 s later. The effect on the bill was not measured.
- Joins that needed the capacity of a departed viewer were refused more often. The fix of [SB2](bugs/SB2-join-after-departure-is-refused.md) restores some of the messages.

## Checks

207 tests of 18 virtual-time modules ran once with the threshold at 0 nodes, so that their small networks used this design. None failed. One expected failure passed, as it does at that threshold
without the change. In `test_large_network_delivery.py`, the slowest join through a frontend's pause took 0.27 s, against 0.30 s before. Without the change of the primary frontend, joins are refused.
