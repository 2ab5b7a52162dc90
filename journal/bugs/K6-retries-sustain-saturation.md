# K6: CPU saturation sustains itself (partly fixed)

**Found by** the project's own runs on many machines.

**Symptom.** On real processes, an origin and 12 edges in a chain of three sites share one core. Every edge serves every channel, of 200 kbit/s, and
viewers retry after 0.1 s. The origin's trunk is cut for 4 s.

| channels | use of the core before the cut | live frames in the 15 s after the heal |
| ---: | ---: | --- |
| 24 | 47% | all, after 1 s |
| 44, 48 | 88% or more | at most 5% in any second, in three runs. The core stays at 100%. |

`benchmarks.origin_changes isolate --channel-count 32`, which once ended 36 streams on 3 CPUs, now passes there (one run).

**Cause.** Several loops, each fed by about 400 refused requests a second:

- The probe that lets a lost trunk return has the short timeout of a verdict, which the saturated nodes miss. In the run whose status was read, the
  trunk was still lost 15 s after the heal, so the plan refused every pair.
- Reports of blocked pairs cause about 9 epochs a second, and each lets every blocked channel ask again. Channel updates took 30% of the nodes' time.
- A node whose child awaits an answer uses the shortest tick, which gives up the batching that had made the load fit.

**Failed attempts,** one run each. None was kept.

| change | live frames after the heal |
| --- | --- |
| a node at the longest tick keeps it while a child waits | none |
| it also retries only once a second, and not at each epoch | none; one edge refused 69 subscriptions in 8 s instead of 1,345 |
| a timeout three times as long for the return probe, alone | 38 to 75% for 8 s, then none |
| all three | at most 18% |

**Partial fix.**

- A return probe with three times the timeout runs beside the short one. Alone, it restored service after 13 s in one run.
- A node that has waited for a CPU for most of 1 s asks no parent for a pair that the plan refuses as `unreachable`. Epochs do not restart the retries of
  blocked channels, and a held or shed channel is updated every 0.4 s instead of every 0.05 s. Repairs of running streams are exempt.

The table has the time from the heal until 95% of the frames were live, with the core's use before the cut. "None" is within 10 s. The runs alternated, and steal was at most 4% with 46 channels.

| channels | before | after |
| ---: | --- | --- |
| 40 | 5 s (87%), 1 s (84%) | 2 s (79%), 2 s (78%) |
| 46 | none (91%), 7 s (93%), none (97%), none (100%) | none (94%), none (97%), 2 s (90%); its prototype 3 s (95%), 1 s (74%) |

**Cost.** On a saturated host, service waits for the epoch of the heal, which took about 1 s more than the best run without the fix. A wrong verdict also blocks joins there until it is withdrawn.

**Further failed attempts,** beside that fix or most of it.

| change | result |
| --- | --- |
| a saturated node never shortens its tick | Beside 12 busy loops, the live frames fell to 8% and 0%, against 50 to 93% without it. |
| it shortens its tick only for a frame that waits for tokens | One of two runs recovered. |
| that, and at most five joins per node in 0.4 s | One of two runs recovered. |

**Remains.** All joins start at the epoch of the heal. They can saturate the host again, so that channels are shed, and probes fail across working trunks.

**Tests.** `tests/controller/test_saturated_nodes.py`, `tests/node/core/test_retry_budget.py`.

The partial fix was replaced by [the shortage rule](../shortage-rule.md).
