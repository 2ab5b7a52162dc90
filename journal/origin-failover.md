# Backup origins and encoders

## Who decides

| design | problem | decision |
| --- | --- | --- |
| Edges switch to a standing tree from the backup origin. | The idle tree is billed, and nothing orders the two origins' sequence numbers. | not built |
| The origins watch each other. | A partition between them makes both active. | not built |
| A saved epoch names the active origin. | It needs a planner majority, and the failure detector's 0.7 s. | chosen |

The epoch already fences restarts of an origin: counters start at `epoch << 32`. A node that adopts a new assignment
closes its upstreams and raises its watermark to that value. The loop rule then does the rest, because only a node that
receives from the new origin has a higher watermark and can grant. No link message is new.

## What the new publisher starts with

Waiting for the next keyframe takes up to 2 s after the 0.8 s of a failover, so a standby publisher retains its GOP.
Four faults on curlew-24 with VBR, in three of which all channels fail over together:

| retained frames | second gap markers, of 97 viewers | frames lost in a pause | bill / bound |
| --- | ---: | ---: | ---: |
| live, stamped at the takeover | 8 | 514 | 10.0 |
| at low priority; a keyframe that is due in 0.5 s is awaited | 11 | 1,976 | 5.5 |
| live, with their arrival times; the same wait | 0 | 1,239 | 5.4 |

The first row's bill probably came from link floors, which took the GOP for a burst. With 48 channels on one origin and
little spare, the third row still gave about 90 extra markers in a drain and a pause, because temporary rate has a budget.
So a failover replays only MPEG-TS, whose players see no marker. A client of the frames API gets one marker and the current frame.

## A planned change

The [switchover](origin-switchover.md) has replaced this design.

The old origin stops, waits one delay bound for its last frame to reach every edge, and reports its number. The next
epoch lets the new origin continue from there. Draining the origin of those 48 periodic channels:

| timing | result |
| --- | --- |
| at once, with a replay of each GOP | 98 gaps, and 2,663 late frames |
| the successor accepts 0.3 s plus the delay bound before its keyframe; a missed keyframe is skipped | no gap; 63 stalls of over 2 s |
| the same with 0.5 s; a missed keyframe is replayed | no gap and no late frame |

## Found by simulation

A paused origin that returned just before its children adopted the failover delivered one frame after a hole, which
split the gap in two. A viewer now discards the former origin's frames that follow a hole.

## Without a planner majority

An independent check found 18 silent stalls: the main publisher left during an outage of all planners. The active origin was
healthy, so it sent keepalives, and viewers waited although the backup origin had a publisher. A handover whose second epoch
never came had the same effect. A dead origin did not: its streams time out.

| option | decision |
| --- | --- |
| Reserve links from the backup origin, and let the origins agree between themselves | Not built. Those links would be billed like the active origin's, and a partition makes both origins active. |
| The active origin fetches the backup's stream | Not built. That link has no reservation, and it does not help when the origin is dead. |
| End every silent channel that has a backup origin | Not built. Without any publisher, open streams must get keepalives. |
| **End it if the other origin has a publisher** | The origins tell each other, four times a second. After 1.6 s of silence the keepalives carry a flag, and edges answer `no_publisher`. |

If the origins cannot reach each other either, viewers still get keepalives. With a majority, a leader that is killed or paused
together with the origin adds nothing that matters: the stall was 0.85 to 0.88 s.

## A whole origin site, live

`benchmarks.origin_changes`: 12 edges, two sites of two origins, VBR, 3 vCPUs, one run each.

| change | channels that move | longest stall | result |
| --- | ---: | ---: | --- |
| kill | 32 | 0.57 s | passed |
| isolation | 24 | 1.04 s | passed |
| isolation | 32 | | Failed: 36 streams ended. The verdict came after 0.77 s, but the epoch took 0.6 s more, while nodes that retried their dead paths waited for a CPU for 43% of the time. |
| drain | 24 | 0.97 s | passed, with no gap |

`drain site:` had rejected a site without edges, and now drains its origins.
