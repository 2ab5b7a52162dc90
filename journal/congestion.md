# Tight networks

A feasible request must not be refused, but packing trees into capacities is NP-hard. To measure the gap I generated
networks with a planted solution: 5 to 15 sites, 4 to 29 channels, a random tree for each, and then capacities of the
planted load times a slack factor. A third are tight on trunks, a third on egress and a third on both. Every refusal is
therefore an error. Each cell has 120 networks: one-node and larger sites, low and high bitrates.

| method | slack 1.05 | 1.2 | 1.5 |
| --- | --- | --- | --- |
| congestion prices; retry one channel around full resources | 7.0% of pairs, in 107 networks | 2.8%, 69 | 0.36%, 18 |
| plus rip-up and reroute with surcharges | 1.3%, 44 | 0.19%, 16 | 0, 0 |

Five times as many rounds (the default now) lowered a sample of half of them from 1.2% of pairs in 24 networks to 0.8% in
13 at slack 1.05, and from 10 networks to 5 at 1.2. A third or three times the surcharge, and one or four victims, changed
little. Nearly all remaining errors are in networks with tight trunks.

Rip-up displaces viewers, so only the first plan may use it. A live cluster instead moves other channels off the full
resource, make-before-break, and withholds the new refusal for 1.2 s meanwhile. That is weaker; the next section measures it.

The margin of 35 ms per hop for [busy hosts](aligned-keyframes.md) made this worse, because shallow trees need more
capacity. On 45 networks at slack 1.05:

| version | refused pairs | networks |
| --- | ---: | ---: |
| before that margin | 33 | 10 |
| with it | 68 | 19 |
| with it, and three times the rounds | 64 | 17 |
| with it, and surcharges that decay by 3%, 10% or 30% per round | 69, 76, 88 | 15, 16, 20 |
| **with it, but not during rip-up** | 20 | 9 |

## A search on the graph of nodes

A tree of sites cannot see which sender has egress left, or which link already has the burst headroom for a channel. The
second stage serves every request regardless of capacity, and then reroutes on the graph of nodes while the penalty of
each overloaded resource grows. Networks with a refusal of 90 (seeds from 1000) at slack 1.05, without rip-up:

| version | networks |
| --- | ---: |
| rip-up alone, for comparison | 15 |
| whole trees from a Python loop, always accepted | 15 to 22 |
| a kernel that cuts subtrees and undoes a worse move; price per penalty 0.01, 0.05 or 0.25 | 6, 3, 3 |
| the same with slower growth, faster decay, ten times the delay price, or every channel moved | 8, 9, 7, 6 |
| **with mostly small cuts** | 2 |

In the first version most penalties reached their cap, and trees grew so deep that their short queues needed more rate.
The last row was partly luck: on 180 networks, variants of it left 7 to 10. After rip-up it leaves 2 of 180, with 8 of
27,516 pairs. Rip-up stays first, also because it is better when demand is infeasible: at slack 0.8 it refuses 218 of
1,321 pairs, against 289 without it. There the new stage gains nothing and adds about 0.8 s. The slowest plan took 9 s.
On 90 networks that I had not tuned on (seeds from 5000), 3 had refusals, 0.10% of all pairs.

**A running cluster was far worse than a first plan.** Pairs arrive in ten batches, 3 s apart. Refused pairs:

| version, each added to the previous | networks | slack 1.05 | 1.2 | 1.5 |
| --- | ---: | ---: | ---: | ---: |
| moves by surcharges only | 90 | 11.2% | 7.3% | 1.8% |
| extend a tree on the graph of nodes | 90 | 9.6% | 6.1% | 1.5% |
| search for a packing, and move whole channels to it | 90 | 8.3% | 4.2% | 1.1% |
| (five times the search; dropped) | 90 | 8.1% | 4.2% | 1.1% |
| move path by path if the whole channel does not fit | 45 | 7.9% | 2.8% | 0.24% |
| search again when stuck, up to four times | 45 | 6.3% | 2.4% | 0.17% |

The search finds a packing four times in five. What fails is the migration: a move needs capacity for both branches, so
two channels cannot swap full trunks. Breaking before making would interrupt admitted viewers. A relief every 0.4 s instead
of 2 s halved the refusals, for up to 2.7 times the planning time, and I did not keep it.

Random schedules found two bugs. My extension first removed and admitted the whole tree again, which displaced a viewer in
3 of 450 schedules. And in 2, an older bug left branches on a trunk that was lost while it was drained.

## Why migrations failed

Traces of four networks at slack 1.5 showed two causes, and the swap of full trunks that I had blamed was neither.

- A site's first viewer became its relay even if that edge had no egress. The next viewer needed a second trunk branch, or a move, which
  needs one too. In seed 1060 the search kept finding a packing that moved a single branch, and 17 of 51 pairs stayed refused.
- The search had no reason to keep a branch. It moved 61 of 100 to serve four pairs, and the migration ended halfway.

The count at the end also hid refusals that a later migration withdrew, so the benchmark now reports both. Pairs refused at any time,
and at the end, on seeds from 1000:

| change | slack 1.2 | 1.5 |
| --- | ---: | ---: |
| none | 3.33%, 2.05% | 0.75%, 0.23% |
| A: a relay needs egress for one child | 2.28%, 1.12% | 0.31%, 0.12% |
| the same for four children | 2.25%, 1.12% | 0.31%, 0.12% |
| B: a moved branch costs 0.5 per kbit/s, without A | 2.25%, 1.39% | 0.41%, 0.21% |
| A and C: the search pays 0.3 for a relay without egress | 1.73%, 0.74% | 0.21%, 0.03% |
| B and C | 1.75%, 0.93% | 0.42%, 0.27% |
| A, B and C | 0.92%, 0.35% | 0.16%, 0.01% |
| with B at 0.2, 1 or 2, at any time | 1.69%, 1.21%, 1.96% | 0.21%, 0.12%, 0.12% |
| with C at 2 | 0.81%, 0.27% | 0.11%, 0.10% |
| and prices that grow with utilization | 0.78%, 0.23% | 0.05%, 0.01% |
| **and C by free instead of total egress** | 1.01%, 0.44% | 0.06%, 0.02% |

The generator gives most edges almost no egress, which favours the total. With a random egress of up to four channels on every edge
(seeds from 2000) the last two rows are level, so I kept the general rule. There it lowers the first count from 6.66%, 2.95% and 0.38% to
3.37%, 1.21% and 0.08% at the three slacks. On the untuned seeds from 5000, it fell from 8.11%, 3.02% and 0.72% to 3.91%, 1.10% and 0.06%.

Twice the searches or steps, no forced moves, faster penalties and prices by capacity gained nothing consistent. A relief every 1.2 s seemed to
halve the refusals, but back-to-back reliefs also withhold them without a pause, so I did not trust or keep that. A pair that becomes unserved between two reliefs
now gets the next one instead of waiting for a full plan. The simulated bills of curlew, curlew-24 and four seeds of curlew-300 are
unchanged, and 1,500 random schedules displaced no viewer.

## Replay on a full trunk

With trunks of 5 Mbit/s, three resumes lacked 2 to 4 frames at their timeout. In that scenario's first plan the standby plane's spare and
join headroom take up to 87% of a trunk, and replay came after them and after the leases. I did not repeat the live run; a unit test covers the change.

| option | result |
| --- | --- |
| Move the channel to a free trunk | Not built. A node does not move in the middle of a replay. |
| All replay before the join headroom | Not built. A request is sized for 150 ms, so it would take all join headroom just after a fault. |
| **Replay up to twice the link's traffic before it** | Changes only full resources. Failure spare still comes first. |

## A lost origin

The planner removed a lost origin's trees, although they have no alternative. When the planners died before a paused
origin resumed, its channels stayed `unreachable` until they were back. Its branches are now pinned for 60 s, since the
viewers that end meanwhile would otherwise take them along, and its pairs are still refused. An edge or a trunk that
returns without a planner still has no links; I did not change that.

## Displacement bugs that random schedules found

A test applies random joins, losses, drains and leader changes to random tight networks, and asserts that no served pair
is dropped without a loss. It failed on 33 of 400 seeds at first:

| cause | fix | failing seeds after it |
| --- | --- | --- |
| a new leader admitted refused pairs along their default routes first | skip the saved refusals | 16 of 500 |
| a failed change left shortened queue delays, so the old tree no longer fitted; a new leader admitted the demand of lost nodes | an undo log; restore with the saved lost set | 4 of 600 |
| a new leader derived queue delays again, in another order | keep the saved ones | 1 of 600 |
| a full plan lengthened a queue whose slack another link of the path had used | mark such paths | 0 of 800 |

## Bursts of joins and repairs

A live curlew-300 whose viewers all arrived within 2 s refused 54 feasible requests, and its bill stayed at 2.2 times
the bound. Each incremental epoch solved growing trees again, so branches moved before the last move had ended, and
no limit could fall before the next full plan. Now an incremental epoch only extends a tree. A grown tree is solved once,
3 s later, and limits are renewed then. In simulation the bill is back at 1.39 six seconds after the burst, with no refusal.
The trend term of the forecast had held it at 1.61.

Thin links are sized exactly, so any subscription that the plan does not know can block a planned one. After the loss of
a transit site on 604 nodes, 173 reachable streams ended for that reason. A repair epoch now doubles every branch above
an interrupted pair for 4 s, and a planned pair that stays blocked or detoured gets the same. Only a unit test covers
this; I did not repeat the 604-node run.

## Late pairs that were refused for capacity

A chain of seven sites with up to 500 edges refused 17,464 of 875,099 pairs with nothing full. Neither the grouped placement
nor the skipped packing was the cause. Relays with 100 Gbit/s were filled, which made every hop of their site take 50 ms, and the next site
hung below the last member of a deep local tree. The last site's paths then exceeded the bound.

A relay now keeps slots for its child sites, and a local tree spreads once a node passes its preferred output. Together
they serve every pair, and lower the bill from 1.27 to 1.23 times the bound; I did not measure them apart. A channel that
still has a late edge gets a nearly fastest site tree. Grouped placement (0.1 points on curlew) and node-level extension
now run at every size.

## Packing at every size

The search on the graph of nodes was skipped above 2 million branches times nodes, and a channel without viewers counted as a
branch. Three things grew with the network, and each now has a bound:

| cost | bound |
| --- | --- |
| channels in a round | 6,000 branches: the most valuable unserved channels, then the smallest users of resources above 70% |
| nodes in a path search | a site's missing edges, and its 8 members and 8 other edges with the most free egress |
| the snapshot | the rows of those channels, and the loads; no longer the tables of channels or nodes by nodes |

My first test passed without any packing. With seeds that need it, the search failed beside eight unrelated channels of 1,000
branches, whose moves took all steps. Competitors above 500 branches are now left out.

A link that other channels share keeps their queue allowance. On curlew, the steps of one migration still allow only about
ten path searches (my estimate), so rip-up by surcharges does most of the work there.
