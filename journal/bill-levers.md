# Lowering the bill of real video

A *point* is 1% of the lower bound. Curlew with the live traces cost 1.77 over 600 s. The target was 1.60; **the result is 1.65 to 1.67.**

## Each change's own gain

First plans of curlew with the traces. Running adds 4 to 6 points: descriptors that have risen, retained rate, and thin links of extended trees.

| change | before; after | measured on |
| --- | --- | --- |
| Scene headroom for 2 channels instead of 8 | 1.728; 1.659 | seed 1 |
| Joins use their lane's link, and the standby is sized for the overflow | 1.659; 1.635 | seed 1 |
| A further standby forecasts only the joins that its group passes on, and the main one counts them once | 1.635; 1.623 | seed 1 |
| Relays are planned for 79% of their egress instead of 72% | 1.634; 1.622 | seeds 1 to 4 |
| The layout prices scene headroom, so it opens fewer thin links | 1.622; 1.615 | seeds 1 to 4 |
| Standby trees share the primary trunks where sites receive over 300 channels | 1.615; 1.598 | seeds 1 to 4 |
| Steered sites have join headroom only at gateways and standbys | 1.678; 1.654 | seed 1, steered |
| Failure spare 4% above the rule, for descriptors that rise between two sizings | costs about 0.002 | seed 1 |

Small networks keep disjoint trunks, because their spare holds much of a cut trunk.

## Joins on a lane's link

A join through a standby is reserved four times, at the Poisson tail of each link. An earlier prototype let joins take the primary links' burst and
scene headroom, which left links short in a later failure. Here each lane's link has a join limit of one large channel and half of its forecast, and the
standby's link has that much more spare for each lane that one failure can interrupt. That is a bound, not a forecast. It needs no change in the nodes.

In 20 s of the kick-off, an edge joins 19 Mbit/s through its standby without this, and 3.2 with it. The forecast is 6.1, because it ignores departures.
The fullest standby link reached 85% of its join limit, so I did not lower it. During an outage, these joins use up their link's scene headroom.

Periodic channels do not get this: one failure touches most of an edge's 30 links, so no small bound exists.

## The check after an outage

`simulate` now plays each edge's failure on the real subscriptions at the end of an outage. It found:

- **Short spare on origin links,** for up to 64 pairs. Before these changes, 2 to 4 pairs had no repair, which I did not trace. Those links have no join headroom that could absorb
  a raised descriptor. The 4% above removed it.
- **Viewers at a gateway** of the channels that it relays need no admission, so no limit bounds them. The spare covers two channels, as before, but the
  scene headroom of other links now hides less of an excess. The test of any number of joins leaves those viewers out.
- **2 pairs of a steered run,** which [were traced later](bill-drift.md#steered-pairs-without-a-repair).

New seeds also refused 10 and 39 joins of an outage. A main standby's trunk spare had filled its egress, and only a standby that its own edges filled
got relief. Lower relay utilization did not help. Both runs serve every join with the general relief; one standby of seed 109 stays full.

## Whole runs

With a 20 s outage in the kick-off. The earlier figures are those of 5a5796e or its successor, on other seeds for curlew, and without the outage for the backbones.

| case | before | after | target |
| --- | ---: | ---: | ---: |
| curlew, seeds 111 to 113, first run after the last change | 1.77 to 1.80 | 1.652, 1.657, 1.670 | 1.60 |
| steered | 1.87 | 1.728 | 1.68 |
| periodic, 210 s | 1.42 | 1.379 | 1.35 |
| curlew-300 | 4.77 to 4.88 | 4.255 | 3.5 |
| 750 programs of four aligned renditions, 100 s without an outage | 1.826 | 1.680 | 1.66 |
| germany50; janos-us-ca, 210 s | 1.75; 1.93 | 1.605; 1.711 | |
| x264 traces alone, 210 s | | 1.485 | |

The same 2 of the 16 seeds from 7000 fail in `relaytree search` with and without the changes, before the standby's relief was added.

One thread, three alternating runs, each the best of seven; traces, then periodic:

| | before | after |
| --- | --- | --- |
| first plan, s | 3.0 to 3.2; 4.4 to 4.8 | 2.5 to 2.7; 4.2 to 4.6 |
| an epoch's reservations, ms | 5.6 to 7.6; 11 to 16 | 2.7 to 3.2; 8.5 |
| the same with half the egress | 29; 33 to 40 | 4.7 to 7.0; 11 |
| sizing the headroom, ms | 129 to 139; 118 to 174 | 140 to 156; 121 to 129 |

## The cost in busy scenes

With one minute in ten at twice the frame size, for 90 s, late pairs on seeds 3, 61, 62 and 63: 0, 1, 7 and 0. Before, seeds 3 and 62 had none, and
seed 61 had 7. The slowest frame of seed 62 takes 725 instead of 345 ms. With relays at 72% the last three have 2, 1 and 104, so the scene headroom is the likelier cause.

## Programs

A program's renditions get different lanes, so no link needs a floor for them. A steered HLS viewer needs all of them at one edge. If they keep their lanes
and take one local branch to the first rendition's gateway, the first plan costs 1.725 instead of 1.676; in one lane, a run cost 2.17. That figure omits floors,
which those local links would need, and steering does not do this yet.

## What failed

| attempt | result |
| --- | --- |
| Aligned periodic keyframes may wait 1.15 queue delays; 1.4 on local links only | The slowest takes 395; 398 ms instead of 389. With 1.3 on origin and local links, 75 pairs have a late frame. |
| No transit surcharge; trunks dearer from 85%; 125 ms left for queueing | 0.3 points each, which is within the noise of four seeds |
| 110 or 170 ms left for queueing; twice the lanes per origin | 0.8, 2.5 and 0.7 points more; the last gained 1.3 at the old relay utilization |
| A sample of 768 trees; 20 rounds of slope scaling | nothing |

Not built, with estimates: a lane for the overflow joins whose deputy is the standby (1.5 points; a third parent in the nodes); a statistical instead of a worst-case
mix of joining channels (0.9; it gives up a bound); gateways that watch their lane (0.5, and it decays); further relays by channel (none: the links get thinner).

Steering's 1.31 copies for each channel and metro did not recur: a live cluster of 10 edges made 1.00 with both 679ea37 and 5a5796e.
