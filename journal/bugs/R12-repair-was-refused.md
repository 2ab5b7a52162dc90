# R12: streams end after a site and then the planners fail (partly fixed)

**Found by** an independent tester (a model).

**How it showed.** On about 300 nodes, streams ended with "its repair was refused" although a path had capacity.

**Cause.** The planners can die before the repair epoch is saved, as in a traced run of curlew-24. A repair then asked only its two parents
and the deputies, although other links had reserved rate. An earlier simulation missed this because it always saved that epoch. The same
message appears if the epoch is merely late (C1).

**Fix.** After 0.5 s without a path, and 0.2 s without an epoch, a repair asks every link that would admit the channel, until its stream
ends. Parents learn that deadline from the request for missed frames. Simulated losses of the two busiest sites without any epoch, as
streams ended, and those of them with a reserved path at both 1.6 and 4.5 s:

| network | before | after |
| --- | ---: | ---: |
| curlew-24, seeds 1 to 6 (before: with R2's fix) | 125, 4 | 121, 0 |
| curlew-300, seed 61 | 343, 90 | 312, 43 |

The traced run also had frames up to 0.63 s late after the heal. A retry counts as a repair, so a more watched one displaced a stream that
had just started. A granted subscription without missed frames is no longer displaced.

**Remains.** The search asks one parent at a time, so it misses paths through several unplanned hops. The case itself, on 300 real
nodes, was not run again.

**Test.** `test_repair_without_an_epoch_uses_a_reserved_path_that_no_route_names` and
`test_retry_of_an_ended_stream_is_not_displaced_after_its_grant` in `tests/node/forwarding/test_recovery.py`.

## Second attempt

The same simulation of curlew-300 later ended 140 streams, 32 of them with a reserved path. Traces show two causes:

- For 14, the search spends its time on edges of its own site, which wait for each other or answer only after 1 s.
- For 18, in two channels, the repair succeeds after 0.8 s, over about 13 hops. Live frames wait behind the replay at several of them, and are still about 0.46 s old at the deadline.

| change | ended | with a path |
| --- | ---: | ---: |
| an overdue repair asks other sites first | 136 | 28 |
| it also abandons a request after 0.25 s | 131 | 23 |

These runs checked the path at 1.6 and 2.1 s. Neither change was kept: the first gains little, and the second would abandon working repairs of long paths (B7).
The wait behind replays was not changed. `test_repair_without_an_epoch_finds_a_reserved_path_among_sources_without_one` shows the slow search, and is expected to fail.

[R2](R2-cut-with-long-trunks.md)'s second fix later shortened the wait behind replays on long paths, and the backoff of an overdue repair. The simulation of
curlew-300 was not repeated with it.
