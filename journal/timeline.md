# The timeline

## Problem

Twenty seconds after a publisher's outage of 40 s, the dashboard showed "Faults: None". Each planner kept ten losses in
memory. An operator needs 30 days, after restarts and changes of leader, and must get from a channel, a metro and a time to the cause.

## Where it is stored

| option | assessment |
| --- | --- |
| A SQLite file on each planner | Not built. Replicas would disagree after a restart or partition, and a replaced disk or a restore would lose it, unless it got a replication protocol of its own. |
| The log's entries alone | Not built. They are compacted every 500 epochs. |
| Compressed blocks in the log's snapshot | Chosen. Replication, recovery and backups exist already. The snapshot grows by up to 16 MiB. |

An entry with a channel, one to five edges and a detail takes 39 bytes, in blocks of 2,000 with zlib at level 1. So the limit
holds 430,000: one every 6 s for 30 days. An overload can end 3,000 problems every few seconds, and dropping the oldest entries would
then erase a month in minutes. At the limit, the oldest adjacent blocks merge instead, and the repetitions of one problem become one
entry with a count. There is no expiry by age, because a clock that is a year ahead would delete everything.

## What is stored

- Only ended problems are entries. The current ones were already replicated, with their start times. Separate start and end
  records would have needed a join in each search, and a merged block could have separated them.
- Failovers and operator changes are derived from the difference between two epochs, on every replica. A record that the HTTP
  handler writes afterwards would be lost if the leader crashed just after saving the change.
- Publishers' connections were first sampled each second. The browser test reconnected its publisher within that second, and
  the timeline showed nothing. An origin's report now records them at once; the sample remains for a new leader.

## Searching by metro

A relay's loss in one metro stops video in others. The plan that declares the loss already avoids the relay, so the sites behind
a resource come from the previous sample's plan. An entry keeps at most 16 nodes and 64 sites, and above that the next wider scope.
Bit masks of all nodes were rejected by calculation: with 12,000 nodes, one overload would save 45 MB of them each second.

## Cost

One run each, on a loaded machine.

| search in 320,000 entries | time |
| --- | ---: |
| the last 200 lines | 5 ms |
| a channel and a metro, 24 hours | 21 ms |
| a channel, 30 days | 0.55 s |

With 1,216 simulated nodes, 500,000 pairs and all processes on three shared CPUs, the dashboard's update took 0.2 to 0.7 s and
230 kB, after 2.2 s for the first.
