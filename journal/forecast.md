# Which forecast earns its place

**Problem.** The planner reserves headroom so that a cold join does not wait for an epoch, and still succeeds while the
planner is down. The design asked for a level and a trend per (channel, site), shrunk toward channel popularity. Each of
those costs headroom, and none had been measured.

Overlay load depends on whether a (channel, edge) pair has a viewer, not on how many. So the forecast predicts arrivals
per (channel, site) and each edge's share of them, from which the planner derives the probability that a pair starts.

## Options

All are in `benchmarks/forecast_alternatives.py`; each differs from last-value in one respect.

| name | arrivals per second |
| --- | --- |
| none | 0: only the planner's minimum headroom on each standby link |
| fixed-session | audience / 900 s |
| last-value | audience / session duration, which is learned from departures |
| trend | last-value plus significant growth of the (channel, site), of the channel, or of all channels |
| shrunk | last-value on an empirical Bayes estimate of the audience, so that an empty site is above 0 |

## Results

`python -m benchmarks.forecasts`, 150 s, a 20 s horizon. Each cell is bill / bound, joins that needed the planner, and
joins served in a 30 s outage. The small workloads sum seeds 2 to 4; the full-size ones are seed 2. No run without an
outage refused a request. The planner was still changing, so compare only within a row.

| workload | none | fixed-session | last-value | trend | shrunk |
| --- | --- | --- | --- | --- | --- |
| curlew-300 | 1.396, 0.14%, 99.1% | 1.396, 0.14%, 99.3% | 1.396, 0.14%, 99.3% | 1.398, 0.14%, 99.3% | 1.417, 0.14%, 99.8% |
| 60 s sessions | 1.577, 0.33%, 87.7% | 1.578, 0.32%, 87.8% | 1.578, 0.32%, 87.9% | 1.578, 0.32%, 88.3% | 1.594, 0.17%, 89.3% |
| all audiences triple | 1.454, 0.25%, 82.9% | 1.454, 0.25%, 83.0% | 1.454, 0.25%, 82.9% | 1.479, 0.24%, 92.5% | 1.468, 0.17%, 84.8% |
| real traces | 1.394, 0, 99.4% | 1.395, 0, 99.4% | 1.395, 0, 99.4% | 1.395, 0, 99.4% | 1.405, 0, 99.7% |
| their steepest windows | 1.459, 1.13%, 72.8% | 1.460, 1.13%, 73.0% | 1.460, 1.13%, 73.0% | 1.487, 1.08%, 75.6% | 1.474, 0.79%, 75.5% |
| full size, 60 s sessions | | 1.303, 0.03%, 86.8% | 1.308, 0.03%, 91.0% | 1.308, 0.03%, 91.0% | 1.309, 0.03%, 92.4% |
| full size, all triple | 1.194, 8.28%, 41.4% | | 1.209, 0.02%, 47.1% | 1.295, 0.02%, 86.7% | 1.210, 0.02%, 47.3% |

An earlier run on curlew, in which shrunk included a per-site trend, gave 1.194 with last-value and 1.199 with shrunk
at a 30 s horizon. Both served 100.0% of the joins in the outage. At a 5 s horizon both gave 1.177 and about 90%.

## Choice: last-value

- It earns its place at full size: for 1.3% of the bill, 0.02% of joins wait for the planner instead of 8.3%. At the
  size of curlew-300 the minimum headroom already exceeds the forecast, and it changes nothing.
- Learning the session duration is 15 lines, and serves 4 points more of the joins in an outage for 0.4% of the bill.
- Shrinkage costs 0.7 to 1.5% at small size and 0.1% at full size, and gains at most 2.5 points in an outage.
- The trend is the close call. It is free while demand is stationary, and when every audience triples it serves 87%
  instead of 47% of the joins in an outage, for 7% of the bill. With a running planner it prevents no refusal and hardly
  a wait. It pays only if the planner majority is lost during a broad surge, and it is charged in every surge. A known
  surge can be reserved as an audience event. Reconsider it if outages at peak times turn out to matter.

[K17](bugs/K17-join-headroom-is-short.md) later added each site's pooled growth.

## Wrong guesses

- I expected shrinkage to matter most, since 64% of pairs have one viewer. But errors of single pairs cancel on a pooled
  link, and one channel of minimum headroom covers an empty site.
- A trend per (channel, site), as designed, changed nothing: at most 0.3 points of outage service on any workload. A
  flash crowd is one channel, which needs one branch per edge however fast it grows. Only growth pooled over all
  channels predicts load.
- A first version with one prior shape for all channels predicted 1,430 site starts per 30 s on curlew, against 700
  real ones, because half the channels are regional. A shape per channel gave about 600.

## Measured again

The full-size `ramp` workload now gives 1.250, 2.39% and 24.5% with last-value, against 1.209, 0.02% and 47.1% above; the other methods are in
the output of `benchmarks.forecasts`. Shrunk now blocks a third as many joins for the same bill; I did not repeat the other
workloads, so the choice stands. The blocked joins of curlew-10x had also grown, from 5,081 to 14,302, still without a refusal.
The two have different causes, and I changed no code for either.

### The ramp: the price of the join limit

Seed 2, 150 s, last-value:

| commit | bill / bound | blocked | refused | served in the outage |
| --- | ---: | ---: | ---: | ---: |
| `69619cf`, which recorded the table above | 1.225 | 0.07% | 0 | 44.3% |
| `01205da`, the planner's last change before the join limit | 1.227 | 0.04% | 1 | 43.9% |
| **`95a7f75`, the [join limit](join-limit.md)** | 1.238 | 3.45% | 1 | 23.7% |
| `e9a6983` | 1.248 | 2.19% | 0 | 24.4% |
| `f8e1f00` | 1.247 | 2.06% | 0 | 24.6% |

- The old 1.209 does not reproduce at the commit that recorded it, so it probably came from an earlier planner.
- The forecast has no trend, so joins exceed it throughout the ramp. They used to take the failure spare, and a relay failure
  would then have ended admitted viewers. Now they wait for an epoch, or are refused if there is no planner.
- The last point of the bill is `overlap`, which grew from 211 to 724 and includes the widened paths of blocked joins.
- `e9a6983` counted 3 overloaded links, which I did not trace. `f8e1f00` has none and no refusal on seeds 2 to 8, with
  1.240 to 1.257, 1.6 to 3.1% blocked, and waits of at most 0.59 s.

I followed each blocked join to the first link that refused it. With a planner, 64% met a trunk's join limit and 32% a sender
with over 98% of its egress reserved. In the outage run 95% met a local link's join limit. So I tried more trunk headroom:

| horizon for a site's first viewer, seed 2 | `ramp` | `curlew`, 150 s |
| --- | --- | --- |
| **4 s** | 1.247, 2.06%, 24.6% | 1.211, 0.21%, 93.0% |
| 12 s | 1.240, 0.68%, 24.3% | 1.216, 0.06%, 94.8% |

It saves 0.7 points during a surge of all channels, costs 0.5 points without one, and prevents no refusal while a planner runs.

### curlew-10x: which senders lack egress

Blocked joins of about 32,000 in the first 6 s. No run refused one.

| code | seed 1 | 2 | 3 | 4 | 5 | sum | mean bill / bound |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `52a96c9` | 452 | 2,307 | 1,283 | 241 | 1,253 | 5,536 | 1.411 |
| `00f256c`, the knapsack bound | 452 | | | | | | |
| `6df717c`, standby trees that share trunks | 1,035 | | | | | | |
| `f8e1f00` | 1,035 | 1,580 | 813 | 1,386 | 1,458 | 6,272 | 1.412 |
| the same, but a shared trunk costs 0.7 again | 1,145 | 800 | 872 | | | | |

My first guess, the knapsack bound, changes nothing here. Seed 1 changed at `6df717c`, but two of the five seeds improved, and the old
code alone varies tenfold between seeds. At `f8e1f00`, 77% of the blocked joins met a sender with over 98% of its egress reserved,
and the two worst senders of each run account for 56%. Other standby trees fill other senders. Five seeds do not show that the
13% in the sum is more than chance.

The standby trees' costs ignore a sender's egress. A search that limited the trunks of one standby might remove most of these
waits. I did not try it.
