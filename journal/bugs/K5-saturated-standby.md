# K5: a repair saturates the standby (partly fixed)

**Found by** the project's own runs on many machines: a standby went from 0.4 to over 1 core, its children shed, and streams stalled for 16 s.

**Causes.** The simulations pause a relay without planners, and a limit on the standby's output stands for its CPU. Nothing was repeated on real processes.

| cause | fix |
| --- | --- |
| A child counted replayed bytes as a higher rate of its channels, and shed streams although they fitted. | While the load fits the measured capacity, those bytes do not count. |
| The retry of a shed repair is a join, which could not use the failure spare that the repair had left. It was refused until a planner returned. | Without a leader, `Subscribe.follows_shed_repair` admits it to that spare, on trial. |
| The standby cannot carry the live frames, and no other link has a reservation for them. | None. |

Of 152 repaired streams in 8 runs, before and after:

| standby's capacity over the repaired rate | ended | unserved 2 s after the limit was lifted |
| ---: | --- | --- |
| 1.15 | 19, 0 | 17, 0 |
| 1.1 | 31, 0 | 31, 0 |
| 1.05 | 32, 32 | 32, 0 |
| 0.85 | 67, 68 | 66, 2 |

**Cost.** At 0.85, 8 retries passed their trial and were ended again. At 1.05 the next keyframes cause the shedding, so `end` comes 3.1 s after the fault instead of 2.

**Not kept.**

- Ignoring replayed bytes in a real shortage too shed too little, and ended all 12 streams of one run instead of 6.
- Sizing standbys by the CPU model would change nothing: it allows 22 Gbit/s, and an edge's egress is 10. Those machines were 3 to 5 times slower.
- A prototype copied all failure spare to the least loaded other edge of each site. The nodes found it without a change. It ended no stream at capacities of 0.33,
  0.7 and 0.85, and 9 of 25 after a pause at 0.5. The first plan cost 5.9% more on curlew and 11% more on curlew-300, whose bill is already
  [too high](C12-bill-limit-was-raised.md). It helps only a standby that cannot send its declared `egress_mbps`, and not if the other edge is the failed one.
  Reserving it only where a standby's measured CPU use calls for it was not tried.

**Tests.** `tests/planning/test_saturated_standby.py`. `test_repair_that_saturates_the_standby_ends_no_stream` shows the third cause, and is expected to fail.
