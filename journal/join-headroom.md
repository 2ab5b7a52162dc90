# The price of join headroom

A *point* is 1% of the lower bound. Figures are first plans unless stated: seed 1 of curlew, and the mean of six to eight seeds
of the smaller scenarios.

## Problem

A viewer that joins during a planner outage must survive the failure of its standby, so every link with join headroom has a copy
through a [deputy](standby-plane.md#deputies). With [disjoint trunks](standby-plane.md#disjoint-trunks), that made periodic frames
dearer than in the first release. A breakdown by kind of link showed that most of it was not the forecast:

| points of join headroom and deputy spare | from origins | on trunks | into edges | into standbys and deputies |
| --- | ---: | ---: | ---: | ---: |
| curlew-24, periodic | 40 | 16 | 14 | 5 |
| curlew-300, periodic | 7 | 6 | 17 | 8 |
| three metros, traces | 26 | 1 | 0.5 | 0.5 |
| curlew, periodic | 0.7 | 0.4 | 2.4 | 3.1 |
| curlew, traces | 1.8 | 0.6 | 3.3 | 3.3 |
| curlew, steered, traces | 6.1 | 2.8 | 4.6 | 2.1 |

A disjoint standby tree leaves the origin at a site that lacks many channels. A join there pulled a second copy out of the cloud,
at ten times a trunk's price, and the deputy's copy was a link for one channel, which needs four times its mean rate.

## Changes

| change | points gained by itself |
| --- | --- |
| The entry site joins a watched channel at the standby of its first site. | curlew-24 30, curlew-300 1 (VBR 12), curlew 0.3 (traces 1.7), steered 2.5 (traces 5.4) |
| An idle channel joins over the wide link to one gateway, the origin's join relay. | three metros 18, and 23 in a run with new streams; none where every channel is watched |
| A link into an edge admits its largest channel beside the forecast, not two of them. | curlew-24 7, curlew-300 8 (VBR 10), steered 0.7 (traces 1.2) |
| Without lanes, each origin site prefers one trunk, so its channels have one first site. | curlew-24 5, curlew-300 2.6, curlew 0.2 |
| A deputy has no spare for a standby's channels that it receives itself. | curlew-300 0.5 |
| A channel joins a link at most once, so the forecast uses its probability, not its arrivals. | curlew 0.3 |
| A backbone that saves under 3% is not adopted gradually, which paid for both. | curlew-300 with VBR from a cold start: 5 and 9 on two of six seeds |

Only the third row reduces what a plan admits. In 30 s outages on curlew-300, 720 of 754 joins are served instead of 738.
In a 20 s outage on curlew it is 6,750 of 6,995, against 6,697 for the first release.

## What the tests found

They use up all join headroom on the nodes' own code, and then kill an edge.

- A deputy used its spare link only if one of its own parents had failed, but the failed standby can be in another site. The larger
  headroom had hidden that. Failures fell from 4 to 1 of 120 seeded cases.
- A link without failure spare admits joins up to its whole limit, which is three VBR channels where one was planned. The link to
  a join relay therefore has a join limit.
- After a join relay's failure, the entry site must ask the origin as a repair. My first rule did so after any `unreachable`, including
  crossed requests, and joins then took the failure spare. It now requires the parent's own answer.
- A join relay is the home edge of its idle channels in its site. In a cluster without demand that sent all of an origin's first
  viewers to one edge, so an origin has a join relay only while that link carries traffic.

**Open:** the remaining case of the 120. A standby whose local link is full joins over its backup trunk, but its deputy asks the
local relay first, and can take the spare that another join requires.

## Not built

| option | estimate |
| --- | --- |
| Joins use the deputy, so the standby's link needs the larger of spare and headroom, not their sum. | 4 points on curlew-300 and 0.9 on curlew, with periodic frames only: with lanes the deputy relays a lane, whose failure adds to the joins. It needs a third parent in every route. |
| Repairs overflow to the deputy. | About 6 and 1 points. Channels do not divide evenly, so the overflow can exceed the deputy's spare. |
| Joins follow the primary trunks. | None on trunks: the failure of a relay then moves its joins to the standby plane, too. |

## Parameters that gained nothing

| change alone | curlew, traces | curlew-300, VBR | three metros |
| --- | ---: | ---: | ---: |
| none, before join relays | 1.525 | 3.07 | 2.20 |
| one lane less; one more | 1.531; 1.533 | 3.47; 3.15 | 2.21; 2.22 |
| standby trees ignore the primary trunks, so 60% of the pairs share one | 1.516 | 2.97 | 2.07 |
| they pay 5 times instead of 11 for those, and 0 to 14% share one | 1.525 | 3.05 | 2.17 |
| standby trees of 180; 335 ms instead of 230 | 1.533; 1.525 | 3.22; 3.03 | 2.20 |

Renewing the limits every 5 s instead of every 30 s gains 0.4 points on curlew with the traces, for 30% more reservation changes.
A local search that prices each moved branch did not slow the drift of periodic curlew, which gains 1 point of local traffic
and 0.8 of trunk traffic in 300 s. Lifting the limit on moved trunk branches gains 0.3 points over 600 s.

## Whole runs

The last column also has a larger margin in the sizing rule, about 1.4% for variable streams, and
[more lanes](lanes.md#the-pairs-below-one-relay) on curlew-300.

| bill / bound | first release | before | after |
| --- | ---: | ---: | ---: |
| curlew, periodic | 1.216 | 1.232 | 1.229 |
| curlew-300, periodic | 1.53 | about 1.7 | 1.57 |
| curlew-24, periodic | 1.67 | about 2.3 | 1.75 |
| curlew, traces | | 1.587 | 1.578 |
| curlew, steered, traces; periodic | | 1.81; 1.32 | 1.67; 1.27 |
| three metros, traces, from a cold start | | 2.31 | 2.10 |

Periodic frames still cost more than in the first release. What remains is the deputy's copy inside each site: 3 points on curlew and 10 on
curlew-300. On a local curlew-24 with VBR, steering lowered the live bill by 4.0% and the simulated one by 3.9%.
