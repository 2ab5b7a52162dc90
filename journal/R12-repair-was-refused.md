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
