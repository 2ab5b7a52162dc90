# C3, C5, C11, K41: tests tolerated violations

**Found by** an independent reading (by a model) of the changes to the tests, and for K41 by the project's own runs.

**Cause.** Limits and workloads were relaxed after failures. No product code changed with their restoration.

| test | restored form | result |
| --- | --- | --- |
| simulated outages (C3) | A frame within 2 s of the heal, whatever was refused | 13 of 2,000 seeds fail, all by K28 and all in 679ea37 too. `test_heal_deadline.py` pins them. Seed 23 also runs with a limit of 3 s. |
| slow origin (C5) | A live frame or `end` in every 2 s; only an expired resume gets a late gap | Passes. One case needed a fix: no stream starts on a late frame of a path that is known to be slow. |
| recovery (C11) | The full bitrate and long paths, the deleted probe test, 21 seeds | All pass. |
| stream growth (C11) | A trunk of twice the bitrate | Passed 17 of 17 runs beside other load. At four keyframe phases, `end` took 1.9 to 2.0 s of the permitted 15. 81b934b had narrowed the trunk together with the growth. |
| tight networks | No refusal | Passes at 1.2 times the capacity. At 1.5 times, 3 of 30 seeds refuse briefly (K10). |
| seeds of Y2 | No allowance for a backlog | 4 of 8 pass. The others show Q1, and run in both forms. |
| first keyframe | The deleted test of its conformance | Expected to fail: the origin now paces that frame. The test has a viewer, because a channel without one is not paced. `test_paced_subscriptions.py` checks the delay. |
| excess frames before a new parent | The unpatched origin | Passes, and leaves no gap. |
| streams above their declaration | A link's floor is raised | Required at 1.5 times the bitrate. At 1.2 times, no floor rises and no frame is late after the first second. |
| idle cluster | No probe but the trunk checks of N11, counted for each trunk | Passes. |
| socket buffer | Its full size | Passes. |
| expiry of a resume | 1.35 s | Takes 1.40 s, which is within the promise. Both limits run. |
| random slowdowns | 16 seeds in the suite | 6 of 100 fail, each behind a relay throttled to 58 to 93%. 679ea37 also fails 6: seed 25 instead of 23. |

`.ci/run` draws new Hypothesis examples for each version of the source. A random seed would make its result unrepeatable.

**Remains.** The live random faults have two seeds, and none combines periodic video with slowdowns.
