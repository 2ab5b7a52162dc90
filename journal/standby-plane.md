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

**A floor.** Every edge's standby link has room for two of the largest channels, and every other join path for one, so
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
