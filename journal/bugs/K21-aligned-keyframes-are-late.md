# K21, R8: aligned keyframes are late

Found by the project's own runs, and on real processes by an independent tester (a model).

**Symptom.** When 16 periodic channels lengthened one GOP so that their keyframes coincided, those took up to 475 ms.

**Cause.** Links were sized for independent phases, and a floor follows only the first burst.

**Fix.** A link's [scene headroom](A8-real-video-exceeds-reservations.md#second-attempt) sends one keyframe of each periodic channel within its
queue delay, up to twice its mean rate. The slowest keyframe of that case takes 198 ms.

`simulate curlew --aligned-keyframes --duration 5`, and the first plan's bill / bound:

| the keyframes may wait for | late pairs | bill |
| --- | ---: | ---: |
| any time | 1,854 | 1.289 |
| 1.3 queue delays | 101 | 1.310 |
| **one queue delay** | 0 | 1.409 |

**An error on the way.** A node takes a link whose join limit is below its limit for one with failure spare. An edge with such a link from another
site acted as a deputy, and did not ask its own. A standby's failure then ended a stream in 9 of 48 cases. A deputy is now also recognised by its
link to its standby. Two of 384 cases still failed; see [Z1](Z1-deputy-spare-beside-joins.md).

**Still open.** With `--correlation-start`, every stream cuts a GOP short, and so exceeds its declaration. Even at a bill of 1.75, 46,389 pairs are
late. Variable streams get no such headroom: their aligned keyframes need 3.8 times curlew's bound, which is over twice the bill.

**Tests.** `tests/planning/test_shortages.py::test_keyframes_that_become_aligned_are_on_time`, and
`tests/simulation/test_headroom.py::test_streams_that_cut_their_gops_short_together_are_on_time`, which is expected to fail.
