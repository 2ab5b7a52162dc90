# Planning at ten times the size

**Problem.** The first plan of curlew-10x took 37 to 43 s against a target of 15 s. A running cluster of that size never
caught up: the step that took in its 6.4 million pairs ran for minutes.

**Method.** `perf` with a symbol map of the numba objects, and `cProfile` for each kind of epoch. The machine ran other
work throughout, and the same binary's times varied by a factor of two with that load. The rows below are single runs
on 6 vCPUs, so small differences mean nothing; the last section has the alternating runs.

## First plan: what each change gains

| stage | before | after | change |
| --- | ---: | ---: | --- |
| relay selection | 13.8 s | 2.0 s | threads propose the relays of 75 channels at a time |
| trees, CPU time | 20 s | 12 s | fastest paths once per root; arcs copied into adjacency order |
| trees, CPU time | 12 s | 4.7 s | one greedy tree instead of two; see `tree-search.md` |
| join headroom | 5.5 s | 0.8 s | compact sums by edge, in 8 fixed groups of channels |
| one failure replay | 2.6 s | 0.9 s | compact tables; no private copy of 1.1 million link rows |
| default routes | 2.7 s | 0.4 s | a parallel pass after admission |
| route encoding | 2.9 s | 0.4 s | parallel by site, with prefetching |
| branch list | 1.8 s | 0.25 s | parallel by channel |
| creating the tables and importing the demand | 7.0 s | 3.0 s | page faults on all threads; demand in batches |
| exposures after a change of the standby plane | 1.1 s | 0.6 s | parallel by site, from the branch list |
| rounds against a shortage of spare | 2 | 1 | a round adds all the standbys that a site requires, and avoids every trunk that is too full |

This virtual machine takes 4 s per GiB of first-touched memory, so page faults are 14 CPU-seconds of the plan.

**Parallel placement.** A relay's cost depends on the loads that earlier channels left. I considered one thread per site,
level by level. It is exact, but it needs tentative loads and a second admission. Instead, the channels of a group all see
the same loads. Admission stays sequential, and selects again if a proposed relay has filled up. With groups of 1/400 of
the channels the bill rose by 0.07%. Networks below 6,400 channels keep the sequential order, and their plans stayed
identical. A live channel's own load is still on its links when it is proposed, so its old relay is priced by what its
removal would save.

**What remains** is sequential admission: 5 s on a quiet machine and 10 s on a busy one, most of it cache misses. The
first plan admits every channel twice, because scheduling delays are known only after placement. In single runs, prefetching
the link rows took the second pass from 2.5 to 2.0 s, and prefetching the node rows to 1.4 s. I did not overlap the
tree search with admission, because the trees would see trunk loads that are one batch older, and trunks fill up at this
size.

## A running cluster

| cause | evidence | change |
| --- | --- | --- |
| A surge searched every tree. | 42 s for a sixth of the demand | Searches have a budget, and the other trees are greedy. One epoch settles at most 600,000 branches. |
| Congested channels were rerouted one at a time. | 26 s in the same step; 6.4 s after | They are first extended together, with a high but finite cost on full trunks. |
| Each changed channel was admitted again in full. | 1 s of demand took 0.9 to 1.5 s of admission, so epochs grew to 19 s | Only the paths of changed pairs are admitted, and a small extension places only its new sites. At curlew's size that stage fell from 11 to 4 ms. |
| A full plan had 61 steps, each followed by an epoch. | | At most 12 steps for the trees. |
| A repair's overlaps grew the link tables too. | 41 ms of a relay's repair on curlew, 260 ms of a site's | They have their own call. |

With all pairs arriving in random order within 5 s, the plan has them after 42 s. If whole sites arrive one after
another, as in my first test, they crowd the same trunks, and steps of 30 to 50 s still occur.

An incremental epoch still costs 1.5 to 3 s at this size. Reservations are recomputed for all 1.1 million links (0.3 to
0.9 s), and each changed channel is described, completed and encoded over all nodes. Larger `malloc` thresholds took
about a third off the reservations in one run; I did not adopt them.

**Blocked joins.** Once joins could no longer use the failure spare, a fifth of them waited for an epoch, and 25,817 in
30 s timed out. The forecast for a site without a viewer was zero, so standby trunks had headroom for one join. In equilibrium a channel
gains sites as fast as it loses those with one viewer, which gives their rate.

| horizon for a site's first viewer | blocked, of 6,462 joins | join headroom |
| --- | ---: | ---: |
| none | 18% (of 7,500) | 15,600 |
| **4 s** | 82 | 32,900 |
| 15 s, as for other joins | 81 | 75,100 |

On curlew it adds 0.15% to the bill. A fifth of the remaining 82 have a standby path that is longer than the delay bound.

## Not done

A repair deactivates and admits the whole tree of each damaged channel. That is half of a relay's repair on curlew, and
the loss of a large site damages every channel. Changing only the moved branches should remove most of it.

## Old and new, alternately

`benchmarks/planning_times.py` on a busy machine. "Old" is commit 6e52720. It is slower than the 37 to 43 s above, because
the machine was busier, and because its first plan runs rounds against a shortage of spare that the earlier one did not need.

| | old | new |
| --- | --- | --- |
| curlew-10x, first plan, 6 cores | 115, 116, 114 s | 35, 32, 34 s |
| its bill | 698,223 | 689,135, of which 17,300 is the new join headroom |
| curlew, 4 cores: first plan | 1.95, 1.92, 2.05 s | 1.57, 1.23, 1.58 s |
| full plan | 0.77, 0.91, 0.74 s | 0.36, 0.34, 0.42 s |
| 1 s of demand | 119, 111, 99 ms | 68, 57, 53 ms |
| 24 s of demand, and the headroom | 0.68, 0.69, 0.48 s in one epoch | 0.19, 0.18, 0.22 s, then 0.12, 0.10, 0.20 s |
| repair of the busiest relay | 0.27, 0.24, 0.21 s | 0.16, 0.13, 0.14 s |
| repair of the largest site | 0.80, 0.68, 0.65 s | 0.50, 0.46, 0.44 s |

One run of curlew-10x on 8 cores, two of which other work shared, took 32 s. The fastest run of an intermediate version, on
6 cores of a nearly idle machine, took 24 s. **The 15 s are missed.**

## Joins that timed out

**Problem.** `simulate curlew-10x` refused 2,044 joins in 50 s. No epoch had a refusal, so all of them were feasible. They
were among 12,492 blocked joins, and waited longer than 1.65 s: one epoch took 1.3 s in the model and 0.9 to 2.3 s on the
machine, and a join waits for the running epoch and then for its own.

My first guess was too little join headroom. Of the blocked joins, 70% met a link whose headroom was cut, mostly because a
hub's main standby had no egress left, 18% had used up the headroom, and 11% had a standby path above the delay bound. No
headroom helps the last group, so epochs had to become faster. The trace also showed a bug: with a blocked join in every
epoch, the headroom was postponed each time, and was not sized again before the next full plan.

Single runs; before on 6 cores, after on 8. The first plan stayed identical, byte for byte.

| part of an epoch for 1 s of demand | before | after | change |
| --- | ---: | ---: | --- |
| describing trees | 170 ms | 18 ms | A channel whose new edges are in sites that have it is admitted at once. |
| default routes | 185 ms | 23 ms | only in sites with a changed branch, role or standby source |
| encoding routes, in the kernel | 120 ms | 27 ms | only those sites |
| reservations | 240 to 1,050 ms | 70 to 170 ms | two parallel passes of a kernel instead of about 100 of numpy |

I ran the old and new reservation code side by side in the planning tests. The results differ by rounding only, at most
2 kbit/s, because one 32-bit division is now a 64-bit one.

Sizing the headroom took 2.2 s in one piece. From 4 million branches on it now runs in steps, which alternate with the
epochs. A change of availability restarts it, and the third attempt runs without a pause.

| `simulate curlew-10x` | blocked | refused |
| --- | ---: | ---: |
| before, 50 s | 12,492 | 2,044 |
| faster epochs and stepped headroom, 60 s | 5,050 | 9 |
| and the three changes below | 5,081 | 0 |

Two of the 9 needed a second epoch. For one, a racing join of a larger channel took the planned rate, so a very large plan
now adds the largest channel at once. The other's relay was at the 85% to which placement fills it, and paths were widened
only below 85%; blocked paths may now use 90%. The model also still charged 1.3 s for a full plan's last step, which now
takes 0.37 s.

The simulator does not measure the planner, so this result rests on its new constant of 0.06 µs per pair, or 0.39 s per
step. The epochs of its first 16 s took 0.16 to 0.48 s on 4 cores. The first steps of a full plan take up to 0.75 s, which the
model understates. To check the constant, I ran 50 s with each step's measured time in its place, on 8 cores of a busy machine.
The 209 steps took 0.20 s at the median, 0.30 s at the 90th percentile and at most 0.72 s. None of 3,221 blocked joins was
refused, and the longest waited 1.45 s. With the model and `--seed 2`, none of 21,487 was refused.

Neither run includes a live leader's handling of 12,000 reports per second, or the encoding and distribution of an epoch at
this size. With real processes some blocked joins still exceed the timeout; see `control-plane-scale.md`.

## The first plan on 8 cores

The 32 to 35 s above were mostly the busy machine: the same algorithm took 20.6 s on 6 cores under a profiler. After the
changes above, none of which aimed at the first plan, it takes 13.9 and 15.6 s on 8 cores of one idle machine, and 13.1 to
13.9 s in three runs on another. On a busy one it takes 13.9 to 17.5 s. Admission and route ordering are a third of
the main thread's samples.

Waking the threads costs 1.3 to 1.6 ms for each of the 400 groups of proposals, so I tried groups with equal numbers of
relays instead of channels. About 200 groups raised the bill by 0.13% and about 100 by 0.16%, and the times (15.0 and
16.2 s; 13.2 s) were within the noise of the others (17.5 and 13.9 s). I did not keep it.

On curlew with 4 idle cores, 1 s of demand now takes 14 to 23 ms, a headroom epoch 65 to 70 ms, and the busiest relay's
repair 80 to 86 ms. The largest site's repair takes 0.28 to 0.30 s, for the reason under "Not done".

## Repairs that keep unchanged sites

A repair now leaves a site's branches active if its relay, its requested edges and its child sites stay the same. The graph
for each origin site is a patched copy instead of a new one, and a repair's batch may have 30% of a trunk's rate.

The loss of curlew's largest site with the traces took 0.51 s on 4 cores before, and 0.35 s afterwards, when the same machine ran
first plans 1.3 times slower. Admission went from 0.20 to 0.14 s and the tree search from 0.17 to 0.09 s. A later run took 0.27 to 0.29 s. What remains is
three traversals of every damaged tree. On curlew-300 that repair takes 23 to 33 ms.

**The first plan of curlew-10x still misses 15 s on 4 cores.** With periodic frames it takes 28 s and 66 CPU-seconds, so
even perfect parallelism would give 16.5 s.

| stage | seconds | parallel |
| --- | ---: | --- |
| page faults of 2.4 GB of tables | 3.2 | yes |
| lanes and standby trees | 3.1 | no |
| site trees | 3.4 | yes |
| relays and default routes | 4.0 | yes |
| admission, twice | 6.6 | no |
| headroom, with one round of relief | 5.8 | mostly |
| demand, encoding and the rest | 2.3 | partly |

On curlew, 60% of the first plan is the tree search with six starts on all cores. Fewer starts would raise the bill, so I kept them.
