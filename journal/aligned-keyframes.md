# Delay with aligned keyframes, and on busy hosts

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
- Larger plans skip that step. **This is a miss**: with all keyframes aligned, a few pairs in ten thousand on curlew
  are late; docs/planning.md has the current count. Sending the oldest frame first instead of FIFO should remove the
  accumulation at no cost in reservations, but it changes the shaper's hot path, and I did not try it.
