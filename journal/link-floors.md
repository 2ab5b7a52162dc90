# Floors for correlated channels

## Problem

The sizing rule assumes independent channels. In its prototype, aligned keyframes made 76% of the pairs late, and groups
of four identical feeds 12%. A request for temporary rate comes after the burst that it would have helped.
This replaces the detector of [aligned-keyframes.md](aligned-keyframes.md), which saw only one origin's keyframes.

## What a sender measures

| input | problem | decision |
| --- | --- | --- |
| bytes queued per check | A queue upstream smooths the burst, so each hop learns one keyframe interval after its parent. A stalled relay looks like correlation. | not built |
| origin times, on the hot path | Work per frame and link. | not built |
| origin times, from the replay buffers, after a burst | About 0.1 ms per channel and measurement. | chosen |

## From a measurement to a floor

`relaytree simulate curlew-300 --duration 600` with the six live traces, correlated from 30 s. A cell has the bill over
its bound and the late frames, for seeds 1 and 2.

| streams | A: 1.1 times the largest recent peak, and at first 60% more of its excess | B: the larger of 1.1 times that peak and the rule for the implied number of copies |
| --- | --- | --- |
| independent | 2.89, 8; 2.96, 112 | 2.89, 8; 2.97, 95 |
| feeds of 4 | 3.13, 25,197; 3.06, 3,519 | 3.44, 3,750; 3.44, 0 |
| feeds of 20 | 3.63, 9,003; 3.83, 6,194 | 4.05, 494; 4.20, 3 |
| aligned keyframes | 4.71, 13,179; 4.42, 4,185 | 5.34, 12,931; 5.22, 1,192 |

B is chosen. Peaks of real video have heavy tails, so under A each new record was late, for minutes. The ratio of the
aggregate's variance to the summed variances shows copies while they are still quiet. B costs 10 to 18% more on
correlated streams, and for aligned keyframes it gains little: all of their late frames are in the first second.

What remains: with feeds of 4 and seed 1, 24 pairs are late at p99, and the last late frame is at 238 s. Independent
streams have their last late frames at that moment too, so one trace's surge is the likely cause.

[measured-loads.md](measured-loads.md) extends these floors to all links, and makes them fit.

## What failed

- Starting a floor when the aggregate *with its margin* exceeded the rule. The rule is exact for a few periodic channels,
  so steered curlew raised 49,000 floors in 220 s and its bill by 4.5%. A floor now needs 3% above the rule itself.
- The largest recent peak without any further margin. On a live chain of three sites with 48 aligned channels, the fifth
  burst was still 5 ms late.
- Counting every bin of the window. Channels that start together, as they do on a relay after a repair, then look like
  copies. Their covariance is now discounted.
- Requesting temporary rate for the backlog expected 0.25 s ahead. With feeds of 4 the late pairs went from 10 to 9, and
  with independent streams the epochs from 489 to 621.

## Renditions in different lanes

750 programs of four renditions cost 1.71 times their bound, although their first plan cost 1.58. An origin sends all renditions, so its channels have about three
copies each. Each link got its random share of those, and so a floor of 16%, although the lanes give it one rendition of each program. Once 30% of the origins' traffic
had such a floor, after 35 s, the planner gave every link half of it, and moved 5,600 branches to make room.

A node now attributes its copies to the declared renditions first, and counts those only on a link that they share. The rest is divided at random, as before.
Seed 138, 210 s with an outage: 1.706 before and 1.604 after, without a late frame. The links that carry two lanes of a small site still get their floors.
