# Lanes

With the additive sizing rule, a link's burst headroom grows with about the root of its channel count. The relay choice
by marginal cost ([relay placement](relay-placement.md)) is greedy, so it opens a link wherever one channel gains a
little: curlew's first plan had 6,214 links on 718 trunks and cost 1.73 times its bound with the real traces.

All figures are bill / bound of the first plan unless stated, from single deterministic runs. A *point* is 1% of the bound.

## Design

A *lane* is a fixed set of channels with one gateway edge in each site and one local tree below it. Site trees are still
solved per channel, and admission is unchanged, so lanes only propose relays and prices. Where a lane's relay lacks
egress, the old placement takes over for that channel and site.

| decision | method |
| --- | --- |
| whether lanes are followed | If a link of six average channels needs over 20% of burst headroom; until it needs under 10%. |
| their number | The minimum of a closed-form bill: burst headroom, failure spare, feeds of further relays and standbys, small transit sites, and hubs. It predicted 55,292 where the plan cost 55,640. |
| lanes per origin | The same trade for the origin's own links, usually 3 to 6. |
| trunks | Slope scaling on a sample of 256 trees, in 10 rounds. The result is a price factor per trunk, so a closed trunk still serves a tight bound or a full network. |
| local trees | The fewest relays at 80% of their egress. Outgoing trunks are divided among them like edges. |
| standbys | Their number, their groups and their trunks follow from the expected spare, before any channel is routed. |

A new cluster is laid out for an assumed demand (15% of the channels at each edge) until a full plan finds that its demand
has stopped growing. The layout changes at once only for an estimated gain of 3%, or when a relay is overloaded or has two
lanes too many. Such moves use the surge epochs, 15% of the branches at a time, and are outside the 1% limit of a full plan.

## Each step's gain

curlew with the traces, before the spare of [deputies and disjoint trunks](standby-plane.md#deputies) was added.

| step, each added to the previous one | bill / bound |
| --- | ---: |
| relays by marginal cost | 1.731 |
| lanes on all trunks, with the last row's spare | 1.663 |
| thin trunks priced out (124 remain) | 1.562 with the old spare rule, 86,000 pairs unprotected |
| spare only for the channels that a relay watches, and lanes dealt by popularity | **1.477** |

The old rule gave every gateway a standby link for its whole lane, 7.5 points, although the nodes repair a relayed channel
only for their own viewers. A relay now has spare for its watched channels and for two of the largest others. More
unreported viewers than that on one gateway, during a planner outage and a failure, are not covered.

| one change from 1.477 | bill / bound |
| --- | --- |
| 6, 8, 12, 16 or 20 lanes instead of the chosen 10 | 1.579, 1.513, 1.485, 1.492, 1.517 |
| 3, 7 or 10 lanes per origin instead of the chosen 5 | 1.506, 1.479, 1.493 |
| burst headroom priced twice or four times | 1.477, 1.481 |
| a sample of 200 or 1,000 trees instead of 384; 6 rounds; 4 starts; warm starts | 1.470, 1.476; 1.478; 1.476; 1.478 |
| no surcharge on transit through sites with fewer relays than lanes | 1.477, on 157 trunks |
| 160 or 120 ms left for queueing instead of 200, so deeper trees | 1.471, 1.462 |
| standby trees 40 ms deeper | 1.470 |

## Lanes or marginal cost

| content | lanes (their number) | marginal cost |
| --- | ---: | ---: |
| traces | **1.477** (10) | 1.731 |
| generated CBR | **1.323** (17) | 1.452 |
| traces with half their variability | **1.351** (20) | 1.387 |
| with 0.3 times | 1.302 (24) | **1.293** |
| periodic | 1.238 (32) | **1.157** |
| curlew-300, generated VBR | **3.08** (1) | 3.47 |
| curlew-300, periodic | 1.58 (30) | **1.39** |

A gateway watches its channel only by chance, which costs 5 points, and fewer trunks cost 3. So both placements stay.

## What failed

- **Dealing channels by rate times audience.** Low-rate channels had no freedom under the origin's balance, went to the
  lanes that large ones avoided, and were the more popular ones. Lanes differed by 45%. Dealing by audience gives 5%.
- **Sizing the standby plane after routing.** Three rounds of relief left 314,000 pairs unprotected, because a hub's
  main standby had eight trunks and further standbys only added feeds.
- **Closing a hub's trunks and solving again** moved the hub elsewhere, or onto a second origin trunk that doubled the
  origin's spare. `fan_out` now moves single subtrees.
- **Equal weights for channels without a publisher.** They look periodic, so a live cluster chose narrow lanes from its
  first descriptors: 110 origin links where 55 were right.
- **The same width on a star-shaped backbone.** Chinanet left 310,000 pairs unprotected with 13 lanes (1.38). The hub
  term gives 27 lanes, 1.45 and none.

Not built: choosing a channel's lane so that its gateways watch it (estimated 0.5 points, and it decays with churn), and
spare on the other lanes' links instead of a standby's (no gain under the same admission rule).

## The pairs below one relay

The cheapest layout of curlew-300 has two lanes, and a live kill of its busiest relay stalled viewers for 1.5 s: each interrupted pair
takes about 15 ms of CPU time. A layout therefore costs more if one relay interrupts over 16% of the pairs, and more than 300.
Seed 1 with the traces, 70 s from a cold start, about 3,200 pairs:

| change | lanes | pairs below the busiest relay; site | bill / bound |
| --- | ---: | --- | ---: |
| none | 2 | 807; 1,266 | 3.43 |
| that price | 3 | 726; 1,268 | 3.46 |
| **and each origin uses four times its share of the lanes, not twice** | 3 | 517; 1,268 | 3.45 |
| and a surcharge on transit through a site with over 35% of the pairs | 3 | 517; 1,267 | 3.45 |

Three other seeds fell from 768 to 855 pairs to 558 to 703, for 1 to 6% of the bill. The pairs below a site did not fall, because each of the
four origins has a quarter or more of them behind its first site.

## Whole runs, and what is missed

These figures precede [the cheaper join headroom](join-headroom.md). With deputies, disjoint trunks and link floors, curlew averages 1.59 with the traces, 1.49 with capped VBR and 1.39 with
CBR, and curlew-300 averages 3.37. Periodic curlew averages 1.232 against a target of 1.22: its first plan costs 1.156, the
deputies add 3.9 points, disjoint trunks 1.3, and drift 2.4. Lifting the limit on moved trunk branches gained about 0.5
points, and another relay lifetime or number of relays gained nothing.

On 4 cores, the first plan of curlew-10x takes 27 s with periodic frames and 32 s with the traces. The latter costs 2.07
and leaves 4% of the pairs unprotected. In earlier runs the cause was main standbys whose trunk spare exceeded the estimate.
