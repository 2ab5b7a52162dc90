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
