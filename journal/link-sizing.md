# Link sizing

The first sections describe the rule for peak envelopes. [Descriptors](#descriptors) replaced it.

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

## Descriptors

Peak envelopes added every channel's worst rate and burst. With recorded streams curlew cost 21 times its bound and refused 11%
of its pairs. A prototype showed that three additive sums suffice: the means, the fourth powers of the bursts, and the variances.

### The form of the rule

I drew 250 links each of 1 to 300 channels, played 600 s of the six traces over them, and fitted each form with Nelder-Mead. The
objective was the rate over the mean, weighted toward 16 to 128 channels, plus 3,000 times the share of keyframes that waited over
270 ms. These runs played a trace at each channel's frame rate without resampling, so the bursts were smaller than they are now.

| form | rate / mean | late per million |
| --- | ---: | ---: |
| the prototype: 12 deviations over 0.64 s, and `M + 4 S` | 1.309 | 0.3 |
| the long term also gets the buffer, as a window of 13 s | 1.254 | 4.6 |
| burst from the 2 s deviation and the keyframes | 1.253 | 4.2 |
| the same, plus a share of the mean | 1.248 | 4.3 |
| burst at least twice the decayed peak | 1.250 | 5.7 |
| a fitted norm order (3.5) | 1.251 | 5.1 |
| a mean that partly follows the last 15 s | 1.246 | 3.6 |
| **burst from the largest pictures, plus `2 S` of the link** | 1.244 | 5.4 |

Only the second row is a real gain; richer meters give under 1%. I chose the last form because its burst is a physical size. So the
same number gives the term for one picture, which tight delay bounds need, and the policing bucket.

### Held-out traces

With the production meter and resampled traces, I chose three constants (burst factor, short and long deviations) from a grid of 27 on
five traces, and played only the sixth. The form and the other constants have seen all six. A cell is rate / mean, and late per million.

| held out | chosen on the other five | result | shipped (3, 2, 3.3) |
| --- | --- | --- | --- |
| asiancup | 2.5, 2, 3.3 | 1.21, 8.5 | 1.24, 3.5 |
| fengtimo | 2.5, 2, 3.3 | 1.31, 0.2 | 1.37, 0 |
| game | 2.5, 2, 3.3 | 1.23, 0.2 | 1.28, 0 |
| room | 2, 3, 3.3 | 1.36, 24 | 1.39, 5.2 |
| sports | 2.5, 2, 2.9 | 1.22, 235 | 1.26, 70 |
| yyf | 2.5, 2, 3.3 | 1.25, 2.1 | 1.30, 1.3 |

`python -m benchmarks.link_sizing --frame-traces DIRECTORY` compares the rule with the lowest constant rate at which no frame waits 280 ms:

| channels | 1 | 2 | 4 | 8 | 16 | 32 | 64 | 128 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| rule / mean | 4.04 | 3.00 | 2.27 | 1.76 | 1.40 | 1.17 | 1.11 | 1.07 |
| hindsight / mean | 3.14 | 2.21 | 1.67 | 1.35 | 1.17 | 1.08 | 1.04 | 1.02 |

The grid prefers a burst factor of 2.5. I tried 2.6 on curlew for 600 s, together with a faulty admission check for floors. The bill did
not fall (1.615), because nodes raised 46 floors and 10 rate requests a second, and 1,301 pairs had a late frame. With 3, a run of 200 s
had 26 and 1 a second, 9 such pairs, and cost 1.591. I kept 3.

### What each step did

| step | measured on | before | after |
| --- | --- | --- | --- |
| rule, fragments and half-slack queues together, without lanes | curlew, traces, 120 s, no floors or rate requests | 20.9 (first plan) | 1.81, with 172 late pairs |
| the same | curlew-300, periodic | 1.53 | 1.41 |
| a periodic burst counts 1.5 times | 16 random networks near their capacity, bounds of 150 to 400 ms, 3,615 requests | 114 late pairs, 414 refusals | 11 and 542; curlew-300 costs 1.42 |
| up to 60% more burst below 130 ms of queue | one channel, traces, 40 ms queue, waits over 87 ms | 2.1% of the keyframes at 6.2 times the mean | 0.24% at 9.1 |
| more join headroom beside a large failure spare | curlew, traces, 58 s | 26 blocked joins, 1.487 | 1, and 1.491 |

The standby links' queue delay rose from 120 to 180 ms, which I did not measure alone.

### Rounding

A link's fourth powers are added and subtracted for days. In floating point, a departed burst of 30 Mbit leaves an error as large as a
small channel's value, and the planner and the nodes sum in different orders. Loads are therefore rounded up to integers, in units of
32 kbit for the burst, and their sums are exact below 2^53.

### The meter

- **The declared descriptor is periodic.** A conservative default would have made periodic streams dearer. The meter instead publishes a
  prior for video after two pictures that differ by 5%. An edge answers `no_publisher` until frames flow, so that precedes most viewers.
- **One outsized picture is ignored,** unless another follows within 30 s. In a fourth-power average it would have lasted 20 minutes.
- **A rise never lowers another value.** In the first version, a fourfold step of the rate raised the deviation, and 8 s later a rise of the
  burst published a halved deviation. A step that lasts 25 s restarts the averages.
- **Policing is much wider than sizing.** At 4 deviations of rate and 8 s of one deviation, a tenth of the recorded streams had a demoted
  frame in 14 minutes, and such a frame is late at every edge. It is now 8 deviations and 24 s, up to 5 s of the mean rate.

### Links above their reservation

A sender admits joins that the planner does not know yet. Two things then raised such a link's requirement above its reservation.
A shorter queue delay was published even when the capacity did not cover its effect; now the old delay stays published until it does, and
the join limit protects the planned channels meanwhile. And an admitted channel's descriptor can grow; now the sender's reported
requirement raises the reservation.

### Floors and new pairs

A new pair must not take the capacity of a floor. I first checked that only in admission. Placement and congestion control still saw free
capacity, proposed the same relay again, and curlew refused 10 pairs. Granted floors now count in each resource's usage, and it refuses none.
Repairs and grown streams may still take that capacity, because their viewers would otherwise end.

### The single late pair

About every second run of curlew had one late pair. It is no fault of one link. Once in 60 to 100 s, a scene change makes frames
wait 60 to 120 ms on the origin's link and 100 to 250 ms on the last one, at the end of 8 to 10 hops. Both links have about 35
channels. If such a frame is a keyframe of a pair that is watched for under 200 s, that pair's p99 is late.

Seed 8 with all nine traces, deliveries above 340 ms:

| change | seconds | before | after | bill |
| --- | ---: | ---: | ---: | ---: |
| trees that leave 40 ms more for queues | 125 | 1,593 | 6,837 | +1.0% |
| 3.7 deviations in the long window and 2.3 s in the short one | 360 | 1,743 | 281 | +1.5% |

Shallower trees use more and thinner trunk links, so they are worse. Waits above 200 ms in 600 s of 4,000 links with 22 to 47 channels:

| rule | rate / mean | waits |
| --- | ---: | ---: |
| as before, descriptors adopted after 0.8 s | 1.179 | 44 |
| adopted after 0.2 s, which needs more than two epochs a second | 1.179 | 28 |
| the second change above | 1.198 | 21 |
| 1.5% of the mean more | 1.194 | 23 |
| a surge's deviation expires after 10 s | 1.177 | 47 |

An earlier and larger rise of the deviation in a surge gave 2.5 times fewer waits for 0.9%, but 70% more descriptors; I did not run it on curlew.
I added the smaller of 0.4 deviations and 2% of the mean, which costs thin links little and periodic ones nothing. Seeds 1 and 8 then have no late
pair in 600 s, and 11 and 12 pairs with a late frame. Each further halving costs about 1.5%, so no constant excludes a late pair. Serving a link's queue by origin time would stop the waits from
adding up at no cost in rate. It changes the relay's hot path, and was not built.
