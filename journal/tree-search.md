# Tree search

**Problem.** Each channel needs a cheap tree on the site graph that meets its delay bound, also when the bound binds,
the graph is directed or sparse, and trunks drop out between calls. The prototype used dense matrices and moves of one
arc. That suits curlew's complete graph, but it cannot exchange a path through several idle sites, which is the usual
move on a real backbone.

**Choice.** Adjacency lists sorted by cost, the shortest-path heuristic, and a local search with one primitive: detach
a subtree, then search backward from all of its sites for the cheapest path to the rest of the tree that keeps every
deadline. The search keeps Pareto labels (cost, latest arrival) and may re-root the subtree. Key-path exchange is one
such search and key-site elimination is several. With one terminal it is an exact constrained shortest path, so that
case needs no code of its own. Site insertion is the only other move. Further starts perturb site costs and weigh delay.

Feasibility does not depend on the heuristic. If cheap paths leave a terminal late, the shortest suffix of its fastest
path is grafted on, which makes no other site later. So a terminal is left out only if no tree can serve it.

## Quality by effort

`python -m benchmarks.steiner_trees`; mean (worst) excess over the optimum. The 120 delay-bounded instances are on ten
real backbones, with a bound between the smallest feasible one and the delay of the unbounded tree, and a MILP optimum.

| starts | 40 Steiner instances | 7 constrained paths | binding bound | curlew's trees, loose / tight budget |
| ---: | ---: | ---: | ---: | ---: |
| 0 (no local search) | 3.05% (11.1%) | 22.6% (150%) | 9.81% (61.5%) | 21,013 / 21,591 |
| 1 | 0.63% (4.3%) | 0 | 2.19% (31.3%) | 20,987 / 21,264 |
| 4 | 0.39% (3.5%) | 0 | 0.74% (31.3%) | 20,978 / |
| 8 | | | | 20,975 / 21,043 |
| 16 | 0.23% (3.5%) | 0 | 0.26% (7.5%) | |
| 64 | 0.07% (1.2%) | 0 | 0.17% (5.2%) | |

The loose and tight budgets are 340 ms with 15 and 30 ms added per hop; dual ascent gives 20,968. Local search is worth
0.1% where the bound is loose and 8% where it binds, so the effort is a parameter for each channel. No constant was
tuned on these instances: the table is the first run. A second
seed of delay-bounded instances gave 7.96%, 1.43%, 0.45%, 0.16% and 0.09% for 0, 1, 4, 16 and 64 starts.

That second seed first showed a mean of -0.04%. HiGHS, with presolve, had returned a tree of cost 3.03 as optimal where
the heuristic found 2.53. Without presolve it agrees, and the benchmark now fails on a negative gap.

## Speed

Curlew's 3,000 trees with 1 start, on a shared machine:

| version | 1 thread | 4 threads |
| --- | ---: | ---: |
| `heapq` on lists, labels in lists | 0.75 s | 0.68 s |
| preallocated heap and labels, no reference counting | 0.58 s | 0.14 s |

The first version released the GIL and still did not scale. I suspected other load on the machine; that was wrong. A
third of its CPU time was in the kernel, and the profile showed `realloc` and numba's atomic reference counts. The fix
uses numba's `_nrt=False`, an internal option. If it disappears, removing it changes only speed.

What failed: resetting only the touched sites after a rejected move, instead of all sites, gained 0 to 8% for more
state to reason about, and was dropped. On curlew-10x (408 sites) one start takes 136 CPU-seconds against 9 without
local search, for trees that are 0.4% cheaper. The likely cause is that every key path labels its whole subtree, which
is quadratic in the depth. The prototype's one-arc moves were about 6 times faster on curlew, for the same cost with a
loose bound.

## Lower bound

Wong's dual ascent reproduces the prototype's 37,668, and is 0.56% below the 40 optima on average (worst 5.6%). Two
details keep it valid on other networks: a site without an edge cannot relay, and a further edge of a site is charged
the cheaper of the local price and the cheapest incoming trunk. A time average repeats only the channels whose set of
sites changed.

The first version made `plan curlew-10x` look hung. CPU time for its 30,000 channels, extrapolated from 300:

| version | curlew-10x | bound of curlew |
| --- | ---: | ---: |
| one step at a time, smallest cut first | 154 s | 37,667.61 |
| smallest component first | 169 s | 37,667.65 |
| that, opening dear arcs lazily | 385 s | 37,667.65 |
| that, with one shortest path for the last component instead | 106 s | 37,667.65 |
| **Dijkstra phases, each growing a component by 1.2 times** | 65 s | 37,667.54 |
| by 1.5 times; by 2 times | 41 s; 37 s | 37,667.33; 37,667.21 |

I guessed twice where the time went, and was wrong twice. Lazy arcs lost, probably because the origin's high price opens
nearly all of them in the end, and the last component was only a third of the time. Phases remove the rescan of a large
cut after every step, whichever component it belongs to.

## Cold trees without local search

curlew-10x grew two greedy trees per channel, the second with a weight on delay that was scaled by the first one's cost.
A scan of constant weights showed that the first tree was not needed. Cost and CPU time for all 30,000 channels,
extrapolated from 600:

| method | cost | CPU time |
| --- | ---: | ---: |
| no weight | 467,000 | 7.7 s |
| the better of two trees | 376,700 | 12.6 s |
| one tree; the bound weighs 4, 7 or 14 cheapest arcs | 382,000; 375,300; 419,300 | 4 to 5 s |
| weight 7, then single-arc exchanges that index the tree after each move | 354,900 | 11.8 s |
| **weight 7.5; exchanges that walk the ancestors instead** | about 355,000 | 4.7 s |
| the same and one start of the local search | about 345,000 | 197 s |

The last two costs are scaled from the trees' prices, 342,600 and 332,900 against 362,600 before. The weight was tuned on
this scenario. On the benchmark's instances with a binding bound, the mean excess fell from 5.5% to 4.6% with no start,
from 1.35% to 0.91% with one and from 0.72% to 0.46% with four. It did not change from 16 starts on. Single constrained
paths with no start became worse, from 1.2% to 26%, and are still exact with one.
