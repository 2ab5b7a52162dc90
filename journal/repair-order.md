# Repairs after the loss of a relay or a site

## Problem

`run curlew-300` with real traces ended 132 reachable streams after a site's isolation, and a relay kill stalled for up to 784 ms.
A run takes a whole machine, so I built `tests/support/forwarding/cluster.py`: the engine, all nodes and real frame sizes on the
virtual clock. It reproduces every cause below except the CPU time.

## Defects

| symptom | cause | change |
| --- | --- | --- |
| Repairs were shed 50 ms after they began. | The probe of an idle backup link kept the time of its last heartbeat, so the link seemed blocked. | The probe resets that time. |
| 7 frames lost on idle links. | A range with an open end reached a parent that had not yet noticed the loss. The parent awaited only the frames that it knew of. | A withheld frame is matched against the ranges. |
| A stall of 510 ms, 0.7 s after a kill. | A node moved, and waited for the overlap from its previous parent. That parent had moved too, got the frames by a replay, and forwards those only on request. | The overlap is requested from the previous parent. |
| A resume was refused after a heal. | Five failed repairs counted toward the backoff of the next move: 3 s. | A recovery resets the count. |

## Order on a link

A viewer cannot use live frames before the missed ones. A repair used to put up to 90 ms in front of all live frames of the link.

| option | result |
| --- | --- |
| Queue in front of all channels | Delays channels that the fault did not touch, and adds up over the 3 to 6 links of a standby path. |
| Live frames always go first | On a link with 40 channels and 15% spare, frames were up to 514 ms late after a kill. |
| Only the subscription's own live frames wait, and not beyond the repair's deadline | Chosen. That link has no late frame, and another channel stays under 50 ms. |

## Rate

Frames lost after the isolation of curlew-300's busiest transit site. Simulated with a tick of 15 ms and two viewers per site
and channel; seeds 1 and 2. The rows are cumulative. The first three had a socket buffer that limited a link to 112 Mbit/s, so
the last row mixes that correction with the changes above.

| version | periodic | traces |
| --- | ---: | ---: |
| Temporary rate of at most 30% of the bill | 532, 358 | 898, 681 |
| 100% for 2 s after the loss of a trunk or of several nodes | 443, 142 | 898, 681 |
| After an epoch, an edge whose primary parent has recovered cancels its request to the standby | 287, 19 | 246, 883 |
| All changes | 0, 16 | 0, 0 |
| The same with a budget of 30% | 192, 17 and 3 ends | 0, 0 |

## An emptied bucket

A replay or a move to a shorter path empties the buckets of all links below. The next keyframe is then a backlog. The
sender dropped it after 1 s, when it had nearly drained, and so caused a gap without a fault. It now keeps a backlog that drains.
Without a grant, a keyframe that lands on an older backlog can still be dropped.

I first blamed the fragment size, because 32 KiB take 65 ms at 4 Mbit/s, and made fragments 10 ms long. That gained nothing and is
reverted: the next hop's bucket refills while it waits for the first fragment.

## A displaced repair

A more watched repair could displace a granted one for 1 s after each grant. The stream's timeouts then restarted, and one live run
had a gap 2.27 s after the fault. Only the first 0.2 s of a link's repairs may now displace a granted one, and a stream whose repair
lasted so briefly ends by the deadline of the fault.

## CPU time

The live runs share 32 hardware threads, which are 80 to 85% busy before a fault. A kill with 971 pairs below it took 15 CPU-seconds
more than the same time without. Links were half idle while standbys adopted epochs 0.3 to 0.7 s late.

| version, one run each | pairs below the relay; the site | stall after the kill | streams ended |
| --- | ---: | ---: | ---: |
| Before | 559; 608 | 469 ms | 12 |
| The changes above, and fewer lanes. Other work ran on the machine. | 971; 1,076 | 1,535 ms | 508 |
| More lanes, fewer channel updates and retries, a relay's CPU weight for standbys (55 s run) | 507; 768 | 317 ms | 0 |
| The same, whole run. It passed, with 4,045 frames lost below the site. | 516; 802 | 278 ms | 0 |

I did not separate the changes of the third row. The profile is flat: no function has over a third of the extra time. The remaining
stall is the round trip of the request over up to six standbys, at about 25 ms of scheduling per hop. The simulation stalls for 150 ms
with a tick of 6 ms, and for 195 to 270 ms with one of 15 ms. Standby trees of at most three trunks would cost 5% of the bill.

## Not changed

- An edge whose path is cut while it is paused for 1.1 s sends `end` 0.6 s after it resumes. An earlier `end` would stop streams that a
  repair still saves.
- In 7 of 1,000 periodic outage schedules, and 1 of 1,000 variable ones, a restarted edge refuses a buffered resume until it expires,
  because the network has no rate to grant. One needs 380 kB over 140 kbit/s of spare.
