# K17: join headroom does not cover 20 s

Found by the project's own runs.

**Symptom.** A planner outage of 20 s on curlew left 3.4% of the joins unserved.

**Cause.** A site's first viewer had a horizon of 4 s, and a limit on turnover shortened the others' horizon too.

**Fix.** Both get the whole horizon unless sessions last under a minute, at three standard deviations instead of two.

**Still open.** The forecast is statistical and has no trend, so a few joins still fail, and many during a surge of all channels.

**Test.** `tests/simulation/test_headroom.py::test_nearly_all_joins_of_20_s_need_no_planner`, and
`test_all_joins_of_20_s_need_no_planner`, which is expected to fail.

**Cost.** `simulate curlew --duration 45 --outage-start 22 --outage-duration 20 --delay-checks 0`; a cell is bill / bound, and the
unserved of 7,032 joins.

| version, each added to the previous | periodic | traces | curlew-300, periodic |
| --- | --- | --- | --- |
| 679ea37 | 1.209, 239 | 1.564, 152 | 1.561 |
| the whole horizon, and A10 | 1.239, 56 | 1.583, 15 | |
| three deviations | 1.256, 28 | 1.595, 0 | 1.617 |
| K18 | 1.257, 28 | 1.596, 0 | 1.635 |
| A11 | 1.265, 5 | 1.601, 0 | 1.630 |

## Second attempt

**Cause.** Most links of curlew-300 expect less than one join, and three deviations then cover only the first. On curlew, the standbys
of large sites lacked the egress for their headroom, because their number followed the failure spare alone.

**Fix.** Four deviations and the largest channel. A full plan adds a standby where the headroom does not fit.

**Cost.** Bill / bound with periodic frames, and the unserved joins of a 20 s outage. This promise is why
`tests/planning/test_first_plan.py` allows 1.86 for curlew-300 instead of 1.53.

| version | curlew-300, seeds 21 to 60, of 1,839 | curlew, seeds 4 to 6, of 21,484 |
| --- | --- | --- |
| 679ea37 | 1.525, 102 | |
| three deviations | 1.613, 60 | 1.263, 216 |
| three deviations and 1.5 largest channels | 1.851, 0 | |
| **four deviations and the largest channel** | 1.826, 0 | 1.294, 0 |

Three deviations and the largest channel cost 1.76, and left 3 of 948 joins on seeds 1 to 20.

**Tests.** `test_all_joins_of_20_s_need_no_planner` and its variant for curlew-300.

## Third attempt

**Cause.** The forecast learns from departures, so it did not cover an audience that grows.

**Fix.** `planning/demand/growth.py` takes the median growth of each site's channels and pairs over five windows of 4 s, so that a start or a heal
does not count. If that exceeds two deviations of steady demand, it is added to the arrivals.

**Cost.** Bill / bound, and the joins that were served in an outage of 30 s. The workloads are those of `benchmarks.forecasts`, with seeds 2 to 5.

| workload | before | after |
| --- | --- | --- |
| curlew-300 | 1.811, 582 of 584 | 1.849, 582 of 584 |
| zapping-300 | 2.565, 4,170 of 4,173 | 2.577, 4,170 of 4,173 |
| ramp-300, in which every audience triples | 1.839, 1,971 of 2,201 | 2.279, 2,182 of 2,201 |

The bill of `simulate curlew-300` rose from 414.90 to 425.68. That of the first 60 s of curlew is unchanged.

**Still open.** The median needs 12 s of growth, and a new leader or an `apply` starts without samples. A shorter history would take every heal for a surge.

**Tests.** `test_joins_of_a_growing_audience_need_no_planner` and `test_joins_of_watched_channels_at_further_edges_need_no_planner`.
`test_joins_of_a_growth_that_has_just_begun_need_no_planner` is expected to fail.

## Fourth attempt

**Fix.** A follower samples the demand with each epoch, and `apply` passes the samples to the new planner. With one new channel a second, the join headroom after an election
fell from 34 to 26 Mbit/s, and after an `apply` below 2. It now stays above 30. No leader's forecast changes otherwise. A follower that builds its tables again still starts without samples.

**Not kept.** The slowest of the three latest intervals of 2 s also counted as growth, if it exceeded two deviations. That served the test of a growth of 7 s, but only moves the limit from 12 s to about 6 s.
`benchmarks.forecasts --method last-value`, seed 2, gave a higher bill / bound without more joins in the outage:

| workload | without | with |
| --- | --- | --- |
| curlew-300 | 1.837, 100% | 1.845, 100% |
| ramp-300 | 2.285, 99.3% | 2.316, 99.1% |
| zapping-300 | 2.538, 99.9% | 2.538, 99.9% |

**Test.** `tests/planning/test_follower.py::test_new_planner_keeps_the_join_headroom_of_a_growing_audience`.
