# What a lightly loaded node costs

## Problem

All 1,216 nodes on one host with 32 vCPUs have about 1.5% of a core each. At 5a5796e, 2,600 pairs at 5 frames a second collapsed the host.

## Method

The *whole network* is curlew with a share of its pairs, a fiftieth of the bitrate and 5 frames a second. A *slice* has the same
proportions with 60 or 120 edges, on 4 vCPUs. CPU time and wake-ups are from `/proc/PID/schedstat`, and shares from `SIGPROF` samples in
every node. Other work ran on the host throughout, so a figure varies by about 15% between runs. Each row is one run unless stated.

A node's caches and TLB are cold at each wake-up. A Python call then takes 3 to 10 µs, and a wake-up 260 to 450 µs. The same code costs about
1.4 times as much in the whole network as in a slice. So the cost is the number of events times the calls that each makes.

| share of an edge's CPU time, 60-edge slice with 3 pairs an edge | before | with deadlines |
| --- | ---: | ---: |
| periodic checks | 31% | 7% |
| heartbeats, in and out | 10% | 15% |
| reports; of which reading the available memory | 6%; 3% | 8%; 3% |
| control messages and their TLS | 3% | 5% |
| **all, % of a core** | **2.1** | **1.2** |
| wake-ups a second | 61 | 45 |

In a collapsed network, tunnel requests and pings between nodes were 20%, retried subscriptions 25%, and reconnections to frontends up to 17%.

## Changes

| change | its own gain |
| --- | --- |
| Each part of a check returns its deadline; sparse links need no check at 20 Hz | the table above |
| Control timeouts grow with the wait for a CPU, and neighbors are asked one by one | The whole network at a share of 0.004 went from 9% to 100% of frames live. Before, six emulators ran out of descriptors. The first of these runs began beside more foreign load. |
| An epoch that does not affect a node goes with its next acknowledgement | By count: 2 messages a second instead of up to 5, and no wake-up of their own. Not timed alone. |
| One heartbeat a second on a sparse link, instead of one before nearly every frame | Their share fell from 15% to 6%. |
| A ping every 2.5 s on a sparse link | By count: pings and their answers were a quarter of all events. Not timed alone. |
| The available memory is read every 10 s while much is left | 3% |

Links with video keep their cadence of 50 ms and their heartbeats. A first version gave them exact deadlines, and sent a heartbeat only after
110 ms of silence. That took 30 ms from the margin of a suspicion, and five fault tests failed, one of them on hosts that run once in 100 ms.

The search draws no channel under 25 frames a second. So the outage schedules ran with 5 and 8 frames a second, on 310 new seeds: 14 failed with these changes,
and 16 with sparse links and checks as before. All 14 fail in both, by a late first frame or a slow heal. A search with 2, 5 and 8 frames a second
(seeds 310001 to 310024, 20 s) failed the same 8 seeds in both versions.

## The whole network

| version; share of the pairs | pairs | result | cores: edges; origins; emulators; clients; control plane |
| --- | ---: | --- | --- |
| deadlines; 0.004 | 2,200 | 9% live | 26; 2.3; 1.4; 1.1; 0.3 |
| and longer control timeouts; 0.004 | 2,300 | 100% live, 5 streams ended, 3 refusals | 16; 2.5; 2.3; 1.4; 1.8 |
| the same; 0.01 | 5,300 | 1% live | 26; 2.1; 1.3; 1.3; 0.4 |
| and sparse links, the compiled path and the refusal of joins on a saturated host; 0.01 | 5,400 | 36% live | 21; 2.0; 2.3; 1.7; 2.0 |
| the final version; 0.004, for 100 s | 2,600 | 100% live, p99 140 to 200 ms; 79 refusals and 1 ended stream during the first joins | about 78% of the host in all |

The first joins of the last run coincided with tests and a type check on the same host. The other runs had the profiler on, and the fourth also counted events. It saturated at about 2,500 pairs, while 170 joined each second. Each edge then had
25 polls, 8 checks, 7.5 channel updates, 2.4 epochs and 2.6 reports a second. Over half of the polls were at nodes with a join or a move under way. No function
has over 7% of the time by itself. A share of 0.01 needs about a third less: fewer messages for each join, or a poll that makes fewer Python calls.

## What failed

- **Huge pages for the heap.** Half of a slice's nodes collapsed 12 MiB each: 415, 338 and 293 µs a wake-up, against 423, 355 and 310. That is 2 to 5%.
- **A report only after an epoch that lowers a limit.** A repair behind a full trunk then ended a stream. Any change of a node's links is reported again.
- **Delaying unaffected nodes' epochs in every network.** An operator's epoch that changes nothing then took up to 1 s, instead of 0.14 s. Up to 128 nodes now get each at once.
- **Counting pauses to find sparse links.** The heartbeats that fill a pause hide it. The channels' declared frame rates decide instead.
- **Sleeping through the tick**, as an origin does, so that control messages and timers share its wake-up and no timer is set. A 120-edge slice switched every 4 s:
  1.32, 1.25, 1.39 and 1.42% of a core with timers, and 1.15, 1.36, 1.27 and 1.41% with sleeps. The end of a sleep is a wake-up too.
- **`SCHED_BATCH`**, in the same run and with sleeps: 1.12, 1.43 and 1.41%.
