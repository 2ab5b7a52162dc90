# The time from a report to its epoch

## Problem

A blocked join or a repair should get its epoch within 0.3 s on curlew, and within 1 s at ten times the size. Under overload, an epoch
took 2 s and the bill rose to six times the plan's. The earlier benchmark hid much of this: it sent one join after another, so no join
arrived during a step, and it took any later epoch with the cause `blocked` as the answer.

## Method

- `benchmarks.epoch_latency` feeds the real worker with every node's reports in one process. Joins arrive at random, 20 a second.
- `benchmarks.control_plane` runs real planners and frontends with TLS. A delay ends when the edge has adopted its new parent.
- `benchmarks/report_storm.py` is a guess at an overload, not a recording: each edge reports a fifth of its channels as blocked, and asks
  for 2 to 8 times the limit of 30% of its links, ten times a second.

All figures are single runs on 3 to 6 vCPUs of a machine whose load average was 15 to 80, and those of the first benchmark are under
cProfile. The same code varied by a factor of two, so they rank the costs, and small differences mean nothing.

## Roofline

An epoch of curlew for 0.1 s of demand changes about 70 pairs, which is a few milliseconds of work. What it cannot avoid today is one
pass over the links (60,000 rows of about 200 bytes in three tables, 12 MB) and a copy of the routes (1.3 MB): about 3 ms at 5 GB/s. At ten times the size
those are 220 MB and 134 MB, or 70 ms on one core. An epoch takes 20 to 40 ms and 0.6 s, so both are eight to ten times above that.

## Each change's own gain

Times of a function are from the profiles before and after its change.

| change | before | after |
| --- | --- | --- |
| Routes are compared only if a blocked pair crosses a resource with little unreserved rate, and for 150,000 routes at most. Any blocked pair used to suffice, because some resource is always 90% reserved. | 60 ms in every epoch of curlew | 15 ms with the limit alone; with the condition, 2 of 7 repair epochs compared |
| The same trigger in one compiled pass instead of five of numpy, at 10x | 295 ms an epoch | 13 ms |
| Plain acknowledgements as arrays | curlew: 3.9 s of 40 s; 10x: 0.9 s for each round of reports | 1.4 s; 35 ms a second |
| A budget for the other reports, in a storm | 0.9 to 1.2 s between two epochs | about 25 ms a step |
| A budget for widened paths, in a cold start | highest bill 106,800 | 84,800; the final plan costs 50,000 |
| That budget and the one for temporary rate, in a storm | highest bill 143,300, still rising | 100,700 at the start; in a test, under 1.3 times the standing bill after 15 s |
| Surges settle in background steps | 0.4 to 0.8 s inside a join's epoch | steps of 0.1 to 0.17 s with six steps a round; there are now ten |
| `find_channels_on` as a parallel kernel, and not at all for periodic streams | 130 ms an epoch at 10x | not in the profile |
| The worker keeps freed memory | the copy of the routes at 10x: 108 ms | under 20 ms |
| Link tables are compared in words, and a plan's equality without copies | 36 ms for the equality at 10x | not measured alone |
| No BLAS in `grant_limits` | 139 ms an epoch in a storm, mostly the wake-up of its threads | not measured again |
| `blocked` epochs every 0.1 s instead of 0.15 s | median 0.126 s | 0.088 s, together with a quieter machine |
| Only the ends of changed branches get an epoch at once | a frontend: 0.33 cores | 0.33 cores: no gain there, because the others get it with their acknowledgement. Real nodes wake less often. |
| The paths of blocked pairs get an epoch first | not measured alone | |

The rewrite of the rate classes took `issue_reservations` at 10x from 1.1 to 0.22 s; see `rate-classes.md`.

| in one process | before | after |
| --- | --- | --- |
| curlew with failures: blocked join, median and p99; repair from its verdict, slowest | 0.19, 0.45 s; 0.41 s | 0.09, 0.24 s; 0.22 s |
| curlew in a storm: an epoch; blocked join, p99 | 1.5 to 2.7 s; 6.0 s | 0.27 to 0.47 s; 0.9 s |
| curlew-10x, steady: an epoch; blocked join, p99 | 2.1 s; 6.6 s (with the first four changes already) | 0.6 s; 1.5 s |
| curlew-10x, a relay fails or returns every 3.5 s: repair; blocked join, p99 | 13 s; 15 s | 2.1 s; 5.8 s |
| curlew-10x, cold start of 30 s | not run | all pairs at 61 s; epochs take up to 7.6 s |

With real processes on 8 vCPUs, curlew through its kick-off had a p99 of 0.23 s for 386 joins. Repairs took 0.25 s at the median and at most
0.34 s from the child's report, which includes failure detection. A frontend used 0.38 cores, and a cold start served everyone after 33 s.
Measured 5 s after that start instead of 25 s, while surges still moved 10,000 branches an epoch, the p99 was 0.7 and 1.1 s; that was before
the last change in the table.

`simulate curlew --duration 180` costs 52,926 before and 52,933 after the budgets, the background surges and the faster pacing, with no refusal in either.

## What the real processes showed

**A storm saturated the frontends and the leader**, which the first benchmark omits: 0.8 epochs a second, joins after 6 s, and an election. Each large report
is decoded by two frontends and twice by each planner. A fixed lower rate for all nodes would delay a healthy gateway's joins, so a frontend now
throttles only the senders of large reports, and only while those exceed its budget. With that and the threads below, the same benchmark saved 3.8 epochs a second,
answered joins within 2.0 s and repairs within 1.3 s, and had no election. An earlier attempt was void: other work raised the machine's load average to 368, the
processes got 0.13 cores each, and elections followed each other for a minute.

**A cold start at 10x started all nodes within two minutes, but had no plan of all pairs after three.** Its first ten epochs took a minute, with three elections, each of
which discarded an engine. Origins wait for an epoch, so all 30,000 channels lacked a publisher, and listing those problems holds the event loop for
about 0.4 s, extrapolated from 44 ms for 3,000. That is the election timeout; I did not prove that it was the cause. The sample now runs in threads, and an
epoch serves at most 6,000 channels. The run was not repeated with these changes.

## What failed, and what is left

- More yields between the stages of the headroom made a full plan wait too long behind a stream of joins, and were taken back.
- **1 s at 10x is missed.** A join waits for the running epoch, a background step of 0.3 s and its own epoch. Of an epoch's 0.6 s, the reservations take 0.22, the demand 0.17
  and the delta 0.07. Shares on full resources change with every join, so an epoch has 1.3 MB of link rows and concerns nearly every node.
  The next step is to recompute only the links that changed, and to keep shares until they are off by a margin.
- A change of availability restarts the headroom, and the third attempt runs without a pause. At 10x that is a step of 2.8 s, whenever failures are a few seconds apart.
- The planner is not partitioned. One worker has the time for the demand, a quarter of a second each second; the fixed costs are what is too high.
- An origin's start still waits for the running step, because its epoch must name its incarnation.
