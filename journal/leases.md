# Leases

**Problem.** The planner priced every kbit/s alike, and spread curlew over about 200 trunks. In sizes of 1 and 10 Gbit/s, its bill was 2.04 and 3.38
times the bound for that tariff. The targets were 1.70 and 1.50. Figures are curlew with `--video vbr`, on a shared host.

## The lease of a trunk

The ledger sums the classes that the promises require, rounds that up, and gives the optional classes only what is left. Raises then see the lease as
the trunk's capacity, so unreleased optional headroom delays a raise by one acknowledgement instead of buying a size. A release that is overdue counts as required.

The headroom for blocked joins lasts 1.5 s but is part of a link's load. In a test with a flash crowd it doubled a lease, so it now stops at the lease.
The first limit used the last sized spare, which is 0 on a trunk that the crowd has just opened, and the lease still rose. Each epoch now [checks the real requirement](bugs/OF1-stall-raises-lease.md).

A bill is the reservations plus the unused rest of each lease. Pricing each link by its share of the lease was the alternative, but a lease without a link has no row then.

Temporary rate first counted as promised, and [one stall bought a size for a year](bugs/OF1-stall-raises-lease.md). Those classes now stop at a lease with a term, and so do [a growth's headroom and a stream's guess](bugs/OF6-cold-start-raises-leases.md).
[Moves, releases, the headroom after a fault and requests without a publisher](bugs/XF1-XF2-brief-demand-raises-lease.md) stop there too.
The [state of a lease](bugs/AD2-apply-changes-leases.md) is all in the plan, and its times [move with the clock](bugs/CP12-term-follows-wrong-clock.md).

## Choosing the trunks

First plans of seed 1, whole bill over the lease bound:

| step | 1 Gbit/s | 10 Gbit/s | trunks at 10 Gbit/s |
| --- | ---: | ---: | ---: |
| slope scaling, then closing and swapping single trunks by re-solving 128 Steiner trees; other trunks at 20 times their price | 1.72 | 1.73 | 92 |
| instead: annealing on each origin site's fastest tree, 30 ms deeper; standby trees restricted to the chosen trunks | 1.67 | 1.48 | 65 |
| a hub's limit from its standby's free egress; the expected spare opens no trunk | 1.69 | 1.40 | 53 |

A Steiner evaluation took about 10 ms and the fastest trees take 12 µs, so the second search tries 400,000 sets instead of 1,000. Its trees are
not the planner's, but in a graph of 55 trunks there are few others. The first search is not in the history; it lost on both sizes.

Other seeds then showed that the choice matters less than what ignores it:

| cause of further trunks | effect at 10 Gbit/s | remedy |
| --- | --- | --- |
| A standby at 96% with join headroom moved its subtrees | seed 2: 1.54 instead of 1.42 | a further standby instead |
| The same shortage detached subtrees, which ended the restriction | seed 4: 1.64 instead of 1.39 | not for join headroom |
| The model let trunks overflow at 3 times their price, and each spilled channel took another trunk | seed 3: 1.68 instead of 1.45 | 30 times above 88%; a trunk that is used once is open to all |
| Variable streams left a trunk above 86% | 6 trunks in the first 2 s | only into free leases |
| The solver grafts the fastest path when its cheap one is late | not measured alone | it first gets only the chosen trunks |

A first temperature of 0.25 gave model costs of 81,700 and 79,300 on two random seeds, and 1 to 2 gave 76,200 to 78,000. A constant cost of lateness
often ended in a set that was 10 ms late, so the result was an early one. That cost now rises as the temperature falls.

A running cluster must not search that freely. After a cold start, two searches in 90 s each replaced most trunks: 119 leases at once, and 1.84 over
the first 300 s. With a start at 0.15 and a factor of 1.5 on new trunks, a similar ramp peaked at 73 leases and settled at 1.41 after 190 s. During its
10 s ramp, up to 89,000 pairs were unprotected until the first full plan, where a plan without leases had none. Applying sizes to a running plan settled at 1.48 after 180 s.

## Trimming and ordering

With sizes of 1, 2, 5 and 10 Gbit/s, each origin site needs 2.2 Gbit/s and leased 5, which was 40% of an order of 60,600. A first plan may therefore move
an excess to a further trunk. With the 4 cheapest alternatives, one of 8 origins was split, because most sites cannot pass channels on in time. With 40, five were.

A plan on commitments packs less tightly than the plan that chose them. Verifying an order without its margin therefore passed, and a third day
exceeded two trunks. Every pass now keeps the margin. An exponential price on the utilization of commitments, from 60 or 80%, was no better than the
linear one from 88%: 22 and 23 exceeded trunks in four plans, against 15.

| days; third day | margin | order | separately planned peaks, rounded up | third day above the order |
| --- | ---: | ---: | ---: | --- |
| 1, 2; 3 | 10% | 52,190 | 88,532 | 0.7%: an origin's trunk, during the day |
| 1, 2; 3 | 18% | 53,321 | 88,532 | 0.2%: one further trunk, from the first plan |
| 4, 5; 6 | 10% | 53,324 | 64,252 | 0.5%: early in the day |
| 4, 5; 6 | 18% | 56,382 | 64,252 | 1.1%: one further origin trunk, from the first plan |

With 18%, no lease changed during a third day, but its first plan leased a further trunk. Accepting a partial trim, alone, removed neither.
Each seed has other bitrates, so these days differ more than real ones.

`simulate`, 600 s with every frame, on seeds that no constant was fitted to: 1.632, 1.660 and 1.626 at 1 Gbit/s, and 1.405, 1.403 and 1.393 at 10 Gbit/s.

## Staying within an order

A first plan routes before any headroom is sized, so about ten commitments start up to 26% overfilled. Tracing each trunk that was opened showed two buyers:

| day | buyer | remedy |
| --- | --- | --- |
| 3 | The first full sizing found a trunk at 101% of its capacity, and moved a standby subtree to an unleased trunk. The trim that would have freed it came next. | Size without relief and trim first. |
| 6 | The trim solved once, required the whole excess to fit, and bought a trunk when it did not. | Passes that avoid the trunks just filled, partial moves toward a commitment, and purchases last. |

The remedies were measured together. The unchanged orders then held both first plans. The trim also took the next size of a slightly exceeded trunk
as free, and refilled an origin's trunk that it had just relieved. The first plan at 1 Gbit/s takes 10.5 s instead of about 9, and seed 12 keeps its 1.660.
At 10 Gbit/s, seed 11 keeps its 1.405 (without frames).

| change, cumulative | days 4, 5 (peaks: 64,252) | days 1, 2 (88,532) | time |
| --- | ---: | ---: | ---: |
| before | 56,382 | 53,321 | 23 to 35 s |
| the new trim, at 18% | 53,809 | not run | 39 s |
| a margin of 10% | 49,943 | 51,977 | 48 to 52 s |
| no refilling, and an origin's redundant trunks removed | 51,434 | 48,737 | 63 to 66 s |

In the last row, the removal alone gave 52,301 to 51,434 for days 4 and 5, and nothing for 1 and 2. The rest is noise: any change leads to other trunks.
At 10%, day 6 stayed within the order of 49,943 for 600 s, and 12 first plans of other days fitted the last row's orders.

On unseen seeds, days 23 and 33 stayed within their orders, with every pair served and protected (600 s, without frames). The savings are 17.5% and 24.3%, and
19.95% for days 4 and 5, so the aim of 20% is not met in general. The baseline itself varies from 55,367 (days 24 and 25) to 88,532.

| tried and dropped | result |
| --- | --- |
| Lower one commitment by a size and plan again, for 24 plans, at a margin of 14% | 51,355 to 50,998 (0.7%); 99 s in all. Most trials bought the same size back. |
| The cheapest of 6 first plans with prices perturbed by 3%, days 24 and 25 | Starts of 45,900 to 51,000, but the later plans raised the best one to 49,885, 10% below the baseline; 268 s. |
| The same at a margin of 5% | 44,422 raised to 47,878, 13.5% below; 244 s. No third day was run. |

So the largest loss there is the 8 to 9% that later plans add: they route from scratch, do not find the first plan's packing, and each raise stays.
Untried: starting each peak from the previous plan's routes, and a search that can divide an origin's traffic between two entry sites.

## Plans without lease columns

b115fcf0 precedes the lease code, and d20cbc36 has the leases, their bill and their routing. For 70 s of demand with seed 41, both gave identical links and routes in every epoch of curlew-300
and curlew. Curlew's first plan took 2.97 to 3.04 CPU seconds before and 2.90 to 3.22 after, and its later epochs 4.27 to 4.57 and 3.97 to 4.44 (three runs each, not alternated).

## The bound

Dual ascent divides the prices among cuts, and one Steiner bound at the remaining prices follows. An edge could receive its copy over a leased trunk
for nothing, so a price falls below the local one only where that gains. Rounding a cut to the sizes' greatest common divisor gave 64% of the MILP optimum
for the sizes 4, 10 and 25, and the least sum of sizes gives 70%. With one size it is 93%, and with commitments 92%.

## Usage history

It is in the ledger, so it needs no further replication. A day of 200 trunks with 1% noise takes 48 kB as differences of logarithms, so 400 days take 19 MB.
A peak of curlew's 499,000 pairs takes 349 kB. Every snapshot has all of it, so peaks are limited to 32 MiB: 96 days of curlew, and all 400 below 120,000 pairs.

## Two purchases for an origin, and lowering an order

In the order for days 21 and 22, five origin sites used 2.2 of 5 Gbit/s, for 27% of its cost. A second entry site has few leased trunks, so it could not pass channels on.
A trim may now also buy the trunk from that site to the first one, which costs about a tenth of the origin's. Later plans take other trunks than the first, and each raise
stayed: one commitment of 2 Gbit/s had a peak of 96 Mbit/s. The search now restarts from the sizes that its last plans used, without the nearly empty ones, up to three times.

| change, cumulative | days 21, 22 (peaks: 61,686) | days 24, 25 (55,367) |
| --- | ---: | ---: |
| before | 50,893 | about 49,900, with six starts |
| the second purchase | 49,765 | 50,478 |
| lowering | 47,863 (22.4%) | 49,625 (10.4%) |

Days 24 and 25 keep their gap: the first plan costs 45,921, and the second day adds 4,000. Their separate plans happen to round well.
