# The standby plane and headroom

[Recovery is a switch to a standby plane](plan-format-and-recovery-mode.md). The planner had to decide its shape.

**Its own trunks.** If backups followed each channel's tree, every trunk in use (613 in the prototype) would need spare
for at least one channel. One spanning tree per origin site concentrates the spare. I chose this by estimate and did not
build the alternative. On curlew, failure spare is 7.4 points of the bound: 1.2 on origin links, 2.5 on trunks and 3.7
inside sites.

**Exact sizing.** The planner replays each edge's failure with the nodes' rule and takes each link's worst case, plus 15%
for replay. It takes about 0.15 s on curlew. The test validator repeats the replay in independent code.

| change alone, curlew at time 0 | bill / bound |
| --- | ---: |
| none | 1.185 |
| tree delay limit 60 or 200 ms instead of 90 | 1.188, 1.183 |
| no discount for trunks that other origins use | 1.185 |
| one standby per 60 edges instead of 32 (the default is 48) | 1.181 |
| join horizon 5 s instead of 15 | 1.175 |

A repair's request and its first frames each cross the tree, and a crash may stall viewers for only 300 ms, so I kept
90 ms. The discount gains nothing here; it remains because it also keeps an existing tree from flipping.

**Joins first shared the failure spare**, with an eighth of the horizon on top. That broke a promise during planner
outages; see [the join limit](join-limit.md).

**A floor.** Every edge's standby link had room for two of the largest channels ([now one](join-headroom.md)), and every other join path for one, so
that a join succeeds without a planner even where the forecast is zero. This is the price of small scenarios: 13 points
on curlew-300, and with only 200 pairs on its 300 edges the bill is 9 times the bound. I kept it because a refused join
breaks a promise. A site that has had no viewer for an hour loses the floor, and a snapshot's sites without viewers
count as such. Otherwise a 1,000-node graph with ten watchers would pay for 1,000 links.

**One-node sites** have no standby. Each channel then gets detours from the top of its tree downward, and inherits the
primary link where the parent has a detour. This greedy method is not complete; the pairs that it misses are reported
as unprotected. On 200 one-node sites, 3,592 of 4,039 pairs were unprotected. Leaving inherited links open to later
detours lowered that to 2,905. Letting a detour only descend inside the failed subtree gave 2,873, so I dropped it. In
the cases I traced, the backup path ran into the failed node, often through sites without the channel.

The reason is the nodes' rule: a request follows backup parents until it reaches a healthy copy. One backup parent per
node is known to cover every failure of an arbitrary tree only if traffic returns to primary parents after one crossing.
Here two sibling subtrees can each take their detour through the other, which covers the failure of either root and is
a cycle when their common ancestor fails. Sites without the channel add conflicts, because their single parent serves
the detours of several failures. Full protection needs two independent trees, so the primary tree would have to follow
an st-numbering. I did not build that. This is an argument, not a trace of each unprotected pair.

## A heal during a planner outage

The epoch that declared an edge, a site or a site's only trunk lost deleted the links into it. If the planners lost their
majority before the heal, those edges served nothing until it returned, although running nodes must join without one.

| option | result |
| --- | --- |
| Keep the branches, as for a lost origin | Not built. It bills the lost edges' whole traffic while they serve nobody. |
| **Keep the standby plane and its join headroom** | A lost site keeps its standbys and its last trunk, below which no reachable site lies. A healed edge joins like any other edge without a planner. |

On curlew-24, a site and one more edge were isolated, and healed while every planner was paused. The single edge got all of its
pairs back, and about half of the 15 pairs in all. The others were refused with `capacity`, mostly because a trunk link's join
headroom is one channel. Plans without a lost node or trunk are unchanged.

A healed node that reaches no frontend still has its old epoch. That works as long as its backup parent is the same. It does not
for a lost main standby whose site chose another, or for a node with the new epoch below a node with the old one.

### Headroom for the last demand

Random-fault seeds 610 and 877 still missed the 2 s. Each sizing now follows the join path of every pair that a lost or cut-off edge
was watching, and adds the channel once per link. The pairs are copied at the loss, because a cut-off edge soon reports no viewers.

| option | result |
| --- | --- |
| Add the demand to the mean of the forecast joins | Not built. On a full resource all join headroom shrinks by one share, so live edges would lose theirs. |
| Save the pairs in `planner_state` | Not built. Followers have every report, so only a restarted leader lacks them, and a large site has 49,000 pairs. |
| **A stage of its own, last in priority, never leased, up to 90% utilization** | The table below. A trunk link between two lost nodes gets none, because neither end could acknowledge its release. |

Joins replayed with `model.admission`'s rate limits on the plan 9 s after the loss:

| lost | pairs | admitted before | after | bill before | after |
| --- | ---: | ---: | ---: | ---: | ---: |
| curlew-24, one edge | 8 | 4 | 8 | 16 | 17 |
| curlew-24, site of 7 | 39 | 22 | 39 | 17 | 22 |
| curlew-300, one edge | 20 | 7 | 20 | 341 | 342 |
| curlew-300, site of 36 | 405 | 133 | 405 | 334 | 370 |
| curlew, one edge | 508 | 11 | 508 | 45,245 | 45,284 |
| curlew, site of 8 | 2,958 | 78 | 2,613 | 45,062 | 45,605 |
| curlew, site of 22 | 7,979 | 276 | 2,643 | 46,761 | 48,575 |
| curlew, site of 112 | 49,111 | 1,245 | 7,594 | 44,056 | 45,490 |

A site of curlew fills its standbys' egress. That is **open**; it would have to keep its relays and their branches.

The simulated bills of curlew-24 and curlew-300 without faults are unchanged. In alternating runs on 4 cores, the repair of curlew's
largest site took 0.35 to 0.37 s, against 0.26 to 0.40 s before. The headroom epoch after it took 0.08 to 0.10 s, against 0.06 to 0.08 s.
My first version called `np.union1d` twice in every sizing, and took 0.10 to 0.16 s. No raise waited for a release after a second
failure or at the heal.

Seed 877 failed with five `slow_heal` before the change. With it, 877 and 610 each passed twice without a `capacity` refusal after the
heal, although 610 had failed only rarely. Seeds 226, 410, 600, 1000 and 1001 passed once each.

### Rate for the viewers that resume

Seed 16 of curlew-300 still missed the 2 s: the branches were admitted, but the replay for `after` had no rate. I reproduced that
on the nodes' code with one epoch after the loss. At the declared frame rate the old plan served every admitted viewer within 1.7 s,
with an exempt gap once its `after` was 3 s old. At half of that rate, as in seed 16, it took up to 3.4 s, because the edge estimated
that age from the declared rate. Frames had their full size in this reproduction; at a quarter of it, the standing spare sufficed.

The slowest first frame after the heal of a leaf site, at half the frame rate and with partitions of 1.8 to 2.4 s, and curlew-300's
bill 2 to 3 s after the loss of its median site:

| version | first frame | bill |
| --- | ---: | ---: |
| no rate for replay | 3.2 s | +17% |
| a replay buffer per second on the join path | 2.6 s | +23% |
| **and on the backup path** | 0.9 s | +55% |

I had assumed that a resumed viewer joins. One that retries within 0.5 s continues its edge's repair, which climbs the standby plane
past the local relays, often to the origin. With two lost sites those repairs also filled an origin's link, and one pair was never admitted.

I first kept the rate for 5 s. After 3 s the missed frames have expired, and a planner that can end the rate can also grant it on demand.
Replayed on the plan of time 0, the three edge losses and the site loss of curlew-300's schedule add 2.7% to its 180 s bill, against 2.0% before.
Bills without faults are unchanged. Seed 16 then passed one live run.

A site that is cut off but not lost still took 3.2 s for one or two of eight pairs. I suspect its old local links, which stay
open and have no spare, but did not trace it. Since the edge measures the frame rate, those pairs start within 1.4 s, after an exempt gap.

Three other limits of the heal headroom are gone:

| limit | change | cost |
| --- | --- | --- |
| It ended after 5 minutes. | It lasts until the edge returns or is removed. | +0.7% for curlew's edge with the most channels, while it is lost |
| A restarted leader did not know the demand. | `planner_state` has a bitmap of channels for each disconnected edge. | One bit per channel and edge, compressed only when it changes |
| A trunk between two lost sites got none. | It gets up to a quarter of its capacity. | That rate cannot be released while both ends are lost. |

## A second tree for one-node sites

My argument above was half wrong. The primary tree need not change, because a numbering that fits it usually exists.
Prim's algorithm finds it: the backup tree grows from the origin, and a standby that relays may join only after every site
below it. If no site qualifies, the one with the fewest waiting sites joins, and those can stay unprotected.

Generated scenarios with 60 channels, two origins and seed 3, whose sites were reduced to one edge. Unprotected pairs and
bill / bound; the second column also has the changes of the next section:

| sites, nearest trunks | detours | second tree |
| --- | ---: | ---: |
| 200, 6 | 621 of 2,011; 3.18 | 0; 3.11 |
| 200, 30 | 623 of 2,011; 3.06 | 0; 2.83 |
| 40, all | 97 of 480; 2.15 | 0; 2.14 |
| 40, 4 | 108 of 480; 2.13 | 0; 2.08 |
| 40, 6, only 12 of them reduced | 0; 2.47 | 0; 2.30 |

The whole backup path has up to 24 hops on 200 sites; a repair stops at the first healthy copy. A ring that is fed from both
ends has no such numbering, so two relays in separate subtrees of the origin may back each other up as a last resort. My first
version of that rule ignored common ancestors in larger sites, and left 302 pairs of the last row unprotected.

## Sharing trunks, and the keyframes of joins

Mean bill / bound at time 0, over 10 seeds of curlew-300 and 20 of curlew-24. Each row adds to the last bold one.

| change | curlew-300 | curlew-24 | curlew |
| --- | ---: | ---: | ---: |
| **none** | 1.571 | 1.724 | 1.197 |
| **a channel joins a link only once, so a knapsack bounds the joins' keyframes** | 1.557 | 1.724 | 1.197 |
| a shared trunk costs 0.4 instead of 0.7 | 1.547 | 1.724 | 1.197 |
| **origins' trees are solved in turn** | 1.542 | 1.699 | 1.197 |
| a shared trunk costs 0.4 or 0.15 | 1.538, 1.533 | 1.693, 1.703 | 1.196, 1.197 |
| **it costs 0.3** | 1.535 | 1.700 | 1.197 |
| 32 starts instead of 8 (kept for the first plane only) | 1.523 | 1.700 | 1.197 |

The rest of curlew-300's join headroom is nearly all the floor: on the edges' links it was 11.5 points, where the forecast
mean is 0.3. Scaling the floor with the forecast would also cure sparse demand, but it refuses joins in a planner outage, so I left it.

These changes may cost a few joins in a 30 s planner outage: on three seeds of curlew-300, 208 of 219 were served instead of
214. On curlew it was 9,850 instead of 9,863.

Shared trunks also overloaded one hub's main standby on bellcanada by 1%, which left 238,000 pairs unprotected. The site had five
standbys by then, but the main one still fed six trunks, the other standbys and a local group. It now gives up that group after a
shortage, and no pair is unprotected.

## Deputies

A viewer that joins during a planner outage gets its channel through a standby, and had no other path: 23 of 115 pairs
lost their video for 15 s when that standby was killed.

| option | result |
| --- | --- |
| A second plane as the default primary route of idle edges | Not built. Every channel would need its own local tree, about 700 MB of plan at curlew-10x. |
| Join headroom on every primary link | Not built. The floor of one channel on 30 links per edge is about 7 points. |
| **A third parent** | After both parents, a repair tries the other links with failure spare. Each link with join headroom has a copy through a deputy. The same kill interrupts no pair for over 0.1 s. |

It costs 3.5 points on curlew with the traces and 4 with periodic frames, 20 on curlew-300, and 17 on three metros, where
each of 16 origins gets one more thin link. The spare has its own stage after the join headroom: as part of the failure
spare it took capacity from replays and joins on full trunks. My first node rule offered a deputy its local relays too,
whose repairs then waited for each other. With all join headroom used up, one of 78 seeded cases lost a few frames.
[The price of join headroom](join-headroom.md) removes most of this cost.

## Disjoint trunks

Each origin site's standby tree pays up to 11 times the price of a trunk that its sampled primary trees use, and the
primary trees then pay 3 times for the standby tree's trunks. On curlew and curlew-300, 0 to 3% of a primary path's trunks
remain on its backup path; on sparse backbones 9 to 48%. It costs 1 to 2 points on curlew, and about 30 on curlew-300 with
video. Ignoring the reverse direction left 23% of one seed's pairs with a
trunk on both paths. Doubling the price of every reverse trunk cost 4 points on curlew-300 and still left 18%. Only the reverse
trunks that reach the same sites are now avoided, which costs under 1 point and leaves 0.4% of that seed's trunks shared.
Networks whose median trunk holds under 25 channels skip it, because their refusals rose from 2 to 13 of 10,000 pairs.

Spare for the cut of any whole trunk is far above the 5% that would make it the default, so it is `--protection trunk`:

| first plan, bill / bound | `edge` | `trunk` |
| --- | ---: | ---: |
| curlew-24, periodic; traces | 2.24; 6.08 | 2.67; 6.08 |
| curlew-300, periodic; traces | 1.68; 3.53 | 2.28; 4.01 |
| curlew, periodic; traces | 1.22; 1.53 | 1.78; 2.10 |

On curlew that spare does not fit: a main standby would have to pass all of a site's traffic, and nearly every pair is
reported as unprotected.

## Overloaded main standbys at ten times the size

With the traces, the spare of 8 or 9 of curlew-10x's 400 main standbys exceeded their egress by up to 75%. Three rounds of relief
did not converge. Unprotected pairs of 6.4 million, each change added to the previous one:

| change | overloaded after each round | unprotected |
| --- | --- | ---: |
| none | 5, 2, 3 | 865,649 |
| A moved subtree counts with its own spare, not its share. The limiter for expected spare knows the measured error. A main standby takes no group below 10% of the edges. | 5, 6, 1 | 306,415 |
| A site keeps its standbys when its trunks leave. A short trunk moves only its own subtrees, instead of solving all trees again. | 1, 1, 1 | 301,881 |
| A subtree that fits nowhere may take 1.45 times the delay bound, and 95% of an egress. | 1, 1, 1 | 280,401 |
| Otherwise it is removed and grown again. The last one had 71 sites and was too deep for any other parent. | 1, 0 | 0 |

The first plan's bill fell from 1,029,833 to 997,189; other changes of the bill landed in between.
