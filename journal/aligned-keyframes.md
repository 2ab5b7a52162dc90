# Delay with aligned keyframes, and on busy hosts

Both mechanisms of this entry were replaced by [link floors](link-floors.md).

Links are sized for independent keyframe phases. The frame-level check of `simulate` showed what happens on curlew when
all 3,000 channels send a keyframe in the same millisecond: the median pair takes 220 ms, and 0.1 to 0.3% of the pairs
exceed 400 ms (worst 480). Live runs of curlew-300 had late keyframes even with random phases, because phases are
fixed (two keyframes that collide once collide every time) and a busy host adds up to 25 ms per hop.

My wrong guess was that a burst is paid once, at the first link. A FIFO link at its mean rate keeps its backlog for
most of the keyframe period. A channel that is already late then waits behind the keyframes of channels from nearer
origins, about 15 ms on each hop.

## Options on curlew, time 0

| change alone | bill / bound | worst aligned delay | late pairs of 499,000 |
| --- | ---: | ---: | ---: |
| none (first formula) | 1.208 | 478 ms | about 400 |
| trees of at most 120 ms instead of 190 | 1.206 | 428 | 151 |
| 130 ms of slack unallocated instead of 60 | 1.244 | 427 | 44 |
| 145 ms aligned limit per link instead of 160 | 1.223 | 433 | 98 |
| none (final formula) | 1.183 | 479 | 1,270 |
| play the frames; raise every link of a late path | 1.230 | 484 | 365 |
| the same, but spare the link from the origin | 1.192 | 461 | 395 |

Raising the origin's link is dear and makes things worse: it releases keyframes earlier into the others' way. Sparing
it converged in my own simulation (4,061 late branches, then 26, then 1, then 0), but the independent check still found
395 late pairs. The two differ in the order of simultaneous keyframes, and the last one in any order is the late one.
Each round also took 0.7 to 3 s.

## Choice

- Every path leaves 40% of its slack, at most 120 ms, unallocated.
- Trees are solved with 20 ms of margin on each hop and 200 ms left for queueing, so they have at most 6 or 7 trunks.
  On curlew this is free (1.185 against 1.183): trunk traffic rises by 2.5 points of the bound, and failure spare and
  local branches fall by as much, because fewer small sites are in transit. Leaving 230 ms costs 1.7 points.
- Plans of up to 20,000 branches are played frame by frame in two alternating orders, and late paths get more rate until
  they keep a margin per hop. It takes about 4 ms on curlew-300 and costs 0.3 points there; with full-rate channels it
  costs 9 points and lowers the aligned 99th percentile from 332 to 270 ms.
- Larger plans skip that step, and use the formula below while their keyframes are aligned.

## Full size, second attempt

The simulator's check and my player disagreed because the order of simultaneous keyframes changes between periods. A
channel that is last in one period and first in the next sends two keyframes 1.85 s apart, and a link at 1.008 times
its mean rate carries that deficit forward. With one fixed order the worst pair took 398 ms, and with changing orders
467 ms. My reference below is 6 to 8 periods in random orders on curlew at time 0. Cost is in points of the bound.

| change alone | cost | worst delay, ms | late pairs per period |
| --- | ---: | ---: | ---: |
| none | 0 | 478 | 302 |
| oldest frame first instead of FIFO (one period; FIFO has 480 and 139) | 0 | 429 | 24 |
| at most 6, 5 or 4 hops instead of 7 | 1.6, 3.9, 13.5 | 479, 457, 455 | 221, 122, 18 |
| 18 or 12 relays per site, for fuller links | 1.0, 2.3 | 458, 462 | 214, 169 |
| 4% or 8% more rate on trunks | 1.4, 3.5 | 462, 447 | 89, 46 |
| play 4 random orders, 60 ms of margin, raise the cheapest links | 0.9 | 453 | 37 |
| the same with an initial deficit of 100 or 160 ms | 2.8, 8.7 | 427, 415 | 5.6, 0.2 |
| 12 orders with a deficit of 100 ms | 7.9 | 400 | 0.1 |
| an additive estimate for each path | 9.4 | 407 | 0.2 |
| 1.2 deviations on trunks, aligned limit 160 ms | 7.0 | 412 | 0.7 |
| **1.3 deviations, aligned limit 160 ms** (measured on trunks; used on local links too) | 11.6 | 381 | 0 |

Oldest first does not help enough, because behind an empty bucket each hop costs the keyframe's own transmission time.
Shallow trees do not help, because their links get longer queues. A period takes 0.3 s to play, and each new order finds
new late paths, so playing never converged. Every method that removes the tail costs 8 points or more.

Phases are a property of the encoders, and they are known before the first viewer. So an origin reports when a third of
its channels send a keyframe within 100 ms, and only then does the planner apply the formula. Alignment that an origin
cannot see, such as across many origins with fewer than 16 channels each, is not covered.

## Busy hosts, second attempt

Live runs of curlew-300 still had keyframes at 430 to 450 ms. A hop took 25 ms at the median and 45 to 60 ms at the 99th
percentile, so the lever is the number of hops. Simulated for 86 s with seed 1; delays are the `busy_machine` case:

| tree margin per hop | player's margin per hop | hops | bill / bound | worst delay, ms |
| ---: | ---: | ---: | ---: | ---: |
| 20 ms | 26 ms | 7 | 1.497 | 340 to 359 |
| 35 ms | 26 ms | 5 | 1.548 | 325 to 350 |
| **35 ms** | **38 ms** | 5 | 1.568 | 269 to 289 |
| 35 ms, queues of at most 15 or 8 ms | 26 ms | 5 | 1.575, 1.596 | 286 to 304, 251 to 279 |
| 45 ms | 26 ms | 4 | 1.633 | 344 to 353 |

The standby plane got the same margin, because joins crossed up to ten hops on it. These rows used the experimental
player. The margin applies to networks of up to 1,000 nodes; on curlew it would cost 3.9 points.
