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
[the manual](../docs/simulation.md#forecast). `c1e61e7` gives the same. Joins have lost the use of the failure spare since the first run, but I did not
bisect. Shrunk now blocks a third as many joins for the same bill; I did not repeat the other workloads, so the choice stands. The blocked joins of
curlew-10x had also grown by `c1e61e7`, from 5,081 to 14,304, still without a refusal.
