# Link sizing

The planner reserves by `compute_required_kbps`, and nodes admit by it, so it must be cheap, additive in the link's
channels and right for links of 1 to 500 channels. The first formula (a Brownian bridge for the backlog) was a guess.

## Calibration

I drew 400 channel mixes of curlew's bitrates, frame rates and keyframe ratios for each link size, with five random
keyframe phases and one aligned case each, and ran every frame through the token bucket at the formula's rate. A cell
is: reservation / mean rate, the share of draws above the queue limit, and the 99th percentile of the worst wait in ms.

| formula, limit | 1 channel | 2 | 4 | 10 | 30 |
| --- | --- | --- | --- | --- | --- |
| bridge, 5 ms | 1.18, 42%, 100 | 1.15, 53%, 82 | 1.11, 53%, 69 | 1.05, 28%, 40 | 1.01, 6%, 17 |
| largest keyframe + bridge, 5 ms | 1.85, 0%, 5 | 1.42, 41%, 46 | 1.19, 40%, 48 | 1.06, 25%, 35 | 1.01, 6%, 15 |
| 1.0 x root of summed squares, 10 ms | 1.73, 0%, 10 | 1.53, 10%, 44 | 1.34, 17%, 44 | 1.06, 26%, 43 | 1.01, 3%, 18 |
| 1.15 x, 10 ms | 1.73, 0%, 10 | 1.82, 3%, 22 | 1.58, 3%, 19 | 1.18, 6%, 29 | 1.01, 3%, 18 |
| 1.3 x, 0 ms | 2.00, 0%, 0 | 2.46, 0%, 0 | 2.20, 0%, 0 | 1.60, 0%, 0 | 1.04, 5%, 11 |

The bridge was wrong even for one channel: it lets spare rate shrink a single keyframe, which arrives whole.

## A wrong second formula

I first shipped "largest keyframe + bridge", with the largest keyframe estimated as sum of squares / sum. That estimate
rises when a small channel leaves, so the requirement was not monotone: one link required 33.4 Mbit/s with three
channels and 36.9 with two of them. Nodes admit channels one at a time, so planned joins were refused halfway, went to
the standby plane and blocked others. `simulate curlew` showed 1,464 blocked joins and 240 refusals in 100 s. With the
monotone formula it showed 6 and 0 in 40 s. A property test now checks monotonicity.

## Choice

The backlog is the root of the summed squares of the keyframe sizes: exact for one channel, monotone, one square root.
At 1.0 deviations a link can exceed its limit by about 35 ms (99th percentile). Paths leave up to 120 ms unallocated
and not every link of a path is unlucky, so that is cheaper than 1.15 everywhere (10 to 20% more on thin links). A limit
under 8 ms belongs to a channel with no such slack, so the factor rises to 1.3 at 0 ms.

A second term bounds the wait on one link when all keyframes are aligned. Its value alone, on curlew at time 0:
145 ms gave 1.223, 160 ms 1.208 and 200 ms 1.203. A full link at its mean rate already waits about 180 ms, so anything
lower raises every link. I kept 190 ms. An earlier version tied this term to 20 times the queue limit, which doubled
every full link that carried one channel with a tight bound; I dropped that.

The steady margin was 0.5%. Live runs showed that a backlog on such a link drains in minutes (see
[standing backlog](standing-backlog.md)). It is now 0.3% plus 3% at 1 Mbit/s, falling with the root of the rate. That
costs 2.8 points of the bound on curlew-24, 1.6 on curlew-300 and under 0.2 on curlew.
