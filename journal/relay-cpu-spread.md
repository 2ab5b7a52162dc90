# Spreading relay and standby work

## Problem

With all 500,000 pairs, a few dozen edges filled their thread while the median took 0.3 core. The guess was the gateways. Each edge's CPU time in a run of 58d72207
on 160 machines showed two groups, and the standbys were the busier one. Cores between 24 and 18 s before time 0, with about 320,000 pairs:

| edges of Chicago | cores |
| --- | --- |
| the 80 without relay work, mean | 0.29 |
| the 32 relays, mean; busiest | 0.47; 0.60 |
| the three standbys | 0.73 to 0.84 |

That load has small periodic frames, so its channels follow no [lane](lanes.md). The figures below are from the planner alone, on the same scenario
(`whole_network.py prepare --seed 91 --pair-share 1`). Its *cold start* feeds the pairs in 60 batches over 30 s, and every epoch is acknowledged at once.

## Relays

`max_relays_per_site` was 32, so 32 of Chicago's 112 edges sent all of its branches. They were also neighbours in `nodes.csv`, and so shared four machines.

| relays per site | child branches of an edge: median, p99, most | links | bill |
| --- | --- | ---: | ---: |
| 32, first plan | 446, 1,782, 2,259 | 48,990 | 1,523 |
| 64 | 452, 1,145, 1,447 | 65,194 | 1,376 |
| 128 | 453, 1,041, 1,368 | 69,267 | 1,370 |
| 32, after the cold start | 433, 1,769, 2,016 | 58,401 | 1,360 |
| 128 | 445, 719, 986 | 89,005 | 1,217 |

The busiest edge keeps about 160 child links, and the most incoming links rise from 82 to 126. At 5 frames a second nearly every frame has its own write, so the writes
follow the branches. At 30 they follow the links, and their total rises; that was not measured. Real video is unaffected: its 10 lanes have gateways whose egress limits them
to 1,950 branches. A limit on branches in the choice of a relay was not built, because a cold start chooses each relay for its first viewer, before any load is known.

**128 was a wrong guess.** On 160 machines, an edge then had 115 links of 3 or 4 channels, the network's CPU time rose from 145 to 163 cores, and each starved machine had a child at every edge
of its site. Other changes were in that run too. The setting is now 48, and those relays are spread evenly over the site's edges: after the cold start, 448, 1,247 and 1,595 branches, 68,053 links and a bill of 1,260.
An edge that was lost has no load, and so attracted new channels. It is now a reserve relay for four full plans. That was not measured on real processes.

## Joins

A primary link had no join headroom, so a join was refused there, went through the standby, and moved back after the next epoch. Now each local link with traffic gets
at least one large channel of headroom while its site gains 50 pairs a second, and 1% of its branches. The share of the cold start's joins that their primary parent admits:

| s after the first viewer | 2.5 | 5.5 | 8.5 | 14.5 | 20.5 | 29.5 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 3% | 2% | 10% | 15% | 8% | 4% |
| from the forecast, which needs 10 s to trust a growth | 3% | 2% | 8% | 79% | 90% | 94% |
| **from the growth in the last 4 s** | 27% | 54% | 70% | 82% | 90% | 94% |

The rest need a new link or a new site. The bill is up to 13% higher in the first 9 s, within 5% later, and unchanged once the growth's headroom is released.
In those first seconds the standbys have no spare for these joins. Steady joins still use the standby: standing headroom on every link was estimated at 7 points ([standby plane](standby-plane.md#deputies)).

## Standbys

First plan of curlew with 128 relays. A *takeover* is the most branches that one relay's failure moves to one standby.

| edges per standby | standbys | largest takeover | bill, periodic | standbys | largest takeover | bill, live VBR |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 48, with 32 relays | 51 | 627 | 50,915 | 65 | 1,304 | 59,541 |
| 48 | 51 | 479 | 50,761 | 65 | 1,304 | 59,541 |
| **24** | 72 | 394 | 51,083 | 73 | 915 | 59,584 |
| 16 | 93 | 350 | 51,246 | 96 | 863 | 59,940 |
| 12 | 118 | 334 | 51,374 | 122 | 633 | 60,224 |

The size is 24 from 3,000 channels on, and stays 48 up to 1,500. It depends on the topology alone, so no change of demand changes a role. Smaller groups gain little, because
the main standby fetches what the others lack: Chicago's still passes about 30,000 of its site's 47,000 pairs if all join through the standbys.

## The deputy of a further standby

With 128 relays, the failure of a further standby after a planner outage of 20 s left up to 9 of 7,000 joins unrepaired. Its deputy was fed by the main deputy, which has no link
from the main standby, where those channels are. The slack of the wider links had hidden that. A deputy is now in its own group and is fed by the main standby, which
has no group of its own beside three others. That costs 0.4%. Five of six seeds have no unrepaired pair, and one has 1, after the failure of a main standby.
The three seeds that were run with 32 relays had none.

## The bill

`benchmarks.video_bills` for 70 s, once each: with all of these changes, curlew's bill over its bound went from 1.581 to 1.582 with live VBR, and from 1.332 to 1.339 with periodic frames.
The bills in the table of standbys, and the seeds of the deputies, precede the return to 48 relays.
