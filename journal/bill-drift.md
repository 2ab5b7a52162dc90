# The bill of a running cluster

A *point* is 1% of the lower bound. After [the levers](bill-levers.md), curlew with the live traces cost 1.65 to 1.67 against a target of 1.60.
[The manual](../docs/performance.md#the-bill) has the results.

## The split

Points over 300 s of seed 1, before the changes below.

| | traffic | burst | failure spare | joins | deputies | scene | retained | total |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| curlew | 113.7 | 16.8 | 18.9 | 6.0 | 4.8 | 2.5 | 0.6 | 163.1 |
| its first plan | 113.1 | 15.6 | 18.8 | 6.3 | 5.0 | 1.1 | 0 | 159.9 |
| steered | 109.5 | 13.3 | 36.6 | 2.8 | 4.9 | 4.3 | 0.4 | 172.0 |
| periodic | 104.5 | 1.8 | 8.4 | 4.2 | 6.2 | 11.5 | 0.5 | 137.2 |
| curlew-300 | 113.2 | 104.8 | 74.2 | 24.9 | 40.7 | 73.0 | 5.3 | 435.7 |

The layout is at a flat optimum: 9 to 11 lanes, and 4 to 6 per origin, differ by under a point. What could go was the drift after the first plan.
Descriptors are mostly published in a busy scene, and were replaced only after a fall of 25%. After 230 s their means were 1% above their own
averages, their bursts 4% and their deviations 14%.

## Each change's own gain

| change | before; after | measured on |
| --- | --- | --- |
| A fall of 10% is published, at the refresh every 30 s | 1.235; 1.224 times the mean rate | 5,000 links of 39 channels, offline |
| It is checked every 10 s | 1.632; 1.619 | seed 111, 400 s; with the scene rule below, which changes few of its links |
| Each background sizing lowers the limits | 1.619; 1.606 | the same |
| Wide lanes pay no second transit surcharge | 1.602; 1.590 | first plans, seeds 1 to 3 |
| They leave 130 ms for queues, and transit through a site with too few relays costs three times as much | 1.596; 1.592 | first plans, seeds 1 to 8 |
| Dense networks without lanes leave 180 ms for queues instead of 140 | 1.375; 1.352 | periodic first plans, seeds 1 and 2 |
| The steered layout omits local links, and expects a further standby | 1.687; 1.667 | six steered first plans; the worst fell from 1.724 to 1.683 |
| Scene headroom covers one busy channel where the queue delay is 140 ms or more | 65; 49 points of scene headroom | curlew-300, first plans |

The first half of the steered change alone gained nothing. A 7-edge site lost a relay to a further standby after the layout was chosen. One of its
gateways then had two lanes, which doubled the spare of every site below it.

## Costs

- Reservations change about twice as often, and a channel's descriptor is published about twice as often.
- The former bias was a margin too. Offline, in 600 s of those 5,000 links, waits above 150 ms rose from 7 to 14, and those above 200 ms stayed at 2.
- On links of 3 and 7 channels, one busy channel instead of two gives 3 and 2 waits above 200 ms instead of none, and none above 250 ms.
  A queue delay of 140 ms means a slack of 300 ms.

## Steered pairs without a repair

Up to 15 pairs of a steered run did not survive one failure after a 20 s outage. Listed edges had their headroom on the path through the standby, as for a
heal, and no deputy has a copy of that. They now have it on their primary links too, so the standby's path is their spare. A copy through the deputy would take two more links.

Steered outages also refused 1 or 2 joins. The forecast of a site's first viewers took its pair count for its size, and steered sites have about equal counts.

## Not adopted

| option | gain | reason |
| --- | --- | --- |
| A typical mix of joining channels plus the worst one, instead of the worst mix | 1.0 point | It gives up the bound for every admitted viewer's repair. About five descriptors of busy scenes cause nearly all of the cost. |
| 2.9 instead of 3.3 deviations in the long window | 0.5% of a link with 39 channels, 1.1% with 83 | Waits rise as with any other margin: they double for about 2% of the rate. |
| Relays at 84% of their egress | 0.2 points | Within the noise. |
| Burst headroom priced 1.5 or 2.5 times in the trunk search; only on thin trunks; a sample of 600 trees | 0.1 to 1.1 points more | |
| Standby trees 100 ms deeper | 0.6 points | Repairs take longer. |
| 200 ms for queues in small networks | 18 points on curlew-300 | Two tests of tight networks then refuse pairs. With 170 or 180 ms, a relay has over a fifth of the pairs below it. |
| curlew-300 with two lanes; with two per origin | 47; 20 points | A relay then has 31%; 22% of the pairs below it, and their repair takes CPU time. |
| curlew-300 with standby trees on the primary trunks | 15 to 20 points | Over half of its backup paths then share a trunk with the primary path. |

Even two lanes with shared trunks cost 3.66 before the scene rule, so **curlew-300 cannot reach 3.5** with a standby plane and those two limits.

Rejected by estimate, without a prototype:

- **A shared mesh.** A failed lane's channels divide unevenly, so ten links need about 330 Mbit/s of spare together, where the standby's link has 300 with its joins.
  It would pay on thin links, whose burst headroom the spare could share, but every sizing kernel assumes one backup parent per edge.
- **Repairs that overflow to the deputy.** The deputy then needs the whole lane from its standby: 63 Gbit/s in all, to save 53.
- **Further relays for popular channels only.** Each edge gets a second link per lane, which costs more than the feeds save.

## VT1

The stream of that scenario exceeds its declaration in its first second. The meter's prior then requires 18.1 Mbit/s for a mean of 4, and the origin's widest trunk
has 12. With hindsight, one recorded stream requires 3.1 times its mean, so a smaller prior would turn the end into late frames. It needs a refusal before the first
frame, or an admission below the rule, and is still open.
