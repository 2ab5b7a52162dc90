# K6: CPU saturation sustains itself (open)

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

The longer timeout would also delay the return of every trunk, unless short probes ran beside it. Not tried: refusing a channel that the plan refuses
before it is watched, so that a retry causes neither a report nor an epoch.

**Test.** `tests/controller/test_saturated_nodes.py` shows the first loop only.
