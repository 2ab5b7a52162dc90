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

Moving the cheapest of four times as many candidates off a nearly full trunk halved the summed price of the links that those moves opened on seed 131,
where random ones had cost 3 points. Its bill fell by only about half a point.

## Whole runs

With a 20 s outage. Seeds 131 and 134 showed the costly moves above and the refusals below, so the last two fixes were measured on further seeds.

| case | before | after | target |
| --- | ---: | ---: | ---: |
| curlew, 600 s, seeds 141 to 143 | 1.65 to 1.67 on other seeds | 1.594, 1.587, 1.610 | 1.60 |
| seeds 131 to 133, before the last two fixes | | 1.619, 1.592, 1.607 | 1.60 |
| steered, 600 s, seed 144 | | 1.694 | 1.68 |
| steered, 201 s, seeds 104, 111 and 134 | 1.728 (600 s), 1.699, 1.762 | 1.664, 1.677, 1.725 | 1.68 |
| periodic, seed 135 | 1.370 | 1.337 | 1.35 |
| curlew-300, seeds 106 and 136 | 4.255 on the first | 3.833, 3.837 | 3.5 |
| 750 programs, seed 1, 100 s without an outage; seed 138, 210 s | 1.680 | 1.651; 1.706 | 1.66 |

About 9 points of the programs' bill appear after 30 s, probably as link floors. I did not trace them.

The nodes' own code, on virtual time, billed 1,497 in the first 20 s of curlew-300, and `simulate` 1,332. The target is a difference of 5%. Both served every request,
with 33 and 109 epochs. Those seconds probably still have the headroom of the cold start; a longer run and the cause are open.

## Costs

- Reservations change about twice as often, and a channel's descriptor is published about twice as often.
- The former bias was a margin too. Offline, in 600 s of those 5,000 links, waits above 150 ms rose from 7 to 14, and those above 200 ms stayed at 2.
- On links of 3 and 7 channels, one busy channel instead of two gives 3 and 2 waits above 200 ms instead of none, and none above 250 ms.
  A queue delay of 140 ms means a slack of 300 ms.
- Three whole runs have a frame of 408 to 445 ms, where the slowest took 395 before. No pair is late.
- With doubled scenes, seeds 3, 61, 62 and 63 have 0, 2, 0 and 0 late pairs; seeds 61 and 62 had 2 and 58 just before these changes. Seed 61 now reports up to 21,682
  unprotected pairs at some time, and had none. I did not trace that.
- CPU seconds in three alternating runs, before and after: a first plan with the traces 2.9 to 3.1 and 2.6 to 2.8, a full plan 1.3 to 1.4 and 1.0 to 1.1; with periodic frames
  4.2 to 4.6 and 3.8 to 4.0, and 0.8 to 1.0 and 0.8 to 1.1. Ten backbones with 2% to spare still refuse no pair, and took 108 and 128 s together, in one run each.

## Steered pairs without a repair

Up to 15 pairs of a steered run did not survive one failure after a 20 s outage. Listed edges had their headroom on the path through the standby, as for a
heal, and no deputy has a copy of that. They now have it on their primary links too, so the standby's path is their spare. A copy through the deputy would take two more links.

Steered outages also refused 1 or 2 joins. The forecast of a site's first viewers took its pair count for its size, and steered sites have about equal counts.
In a small site, a large audience also fills the home edges, and 4 joins overflowed to an edge without headroom. Only sites in which most edges have no role now omit it.

**Open:** 2 pairs of steered seed 144, and 5 of periodic seed 135, which had 1 before. One had joined on its primary link, at an edge with too little spare for it. The others that I
examined had joined through the standby that fails, and found no path through a deputy. The check omits the nodes' last resort, a search of every link with free rate.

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

## A cost found afterwards

Sizing scene headroom by slack (5aab8bbe) slowed the move of an HLS session to a cold second edge. On virtual time, its first playlist came within 1 s
of the crash before that commit, and after 1.2 s with it (HL1). The probable cause is that the join's replay and history use that headroom. The bills
above include the change. It must be undone, or the replay must get its rate in another way.

## `simulate` against curlew-300 on virtual time

Both run the same planner, and the 11% of the first 20 s have two causes in the cold start.

- **Growth headroom.** The audience joins within 6 s, which spans three of the five windows only at some phases. In the nodes' run the estimate vanished, which released
  the headroom, and returned 2 s later. The bill rose from 1,254 to 1,524 and stayed until the next full plan, 15 s later. In `simulate` the estimate fell in steps, each of which was
  released. The probable cause is that the second estimate was below the threshold for a release, so every estimate within 20 s of a large one is now released.
- **The layout.** The nodes' run chose five lanes and 1,813 links, and rearranged them after 34 s. Seven orders of the joins in `simulate` all gave 1,536 to 1,555 links,
  and mean bills of 1,290 to 1,326. After the first full plan, the bills were 1,359 and 1,106. I did not find why the nodes' run chose another number of lanes.

Repeated with the change, at d0be4293, the first 20 s cost 1,258 with the nodes and 1,296 in `simulate`, which is 3.1% more. The time after the first full plan was not repeated.
