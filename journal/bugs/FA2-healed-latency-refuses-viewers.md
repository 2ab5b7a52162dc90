# FA2: a slower trunk ended timely streams, and stayed refused after its heal

**Finder.** An independent tester (a model).

**Symptom.** A site's only trunk had 180 ms more each way for 14 s. Frames took 270 ms, but the streams ended with `delay` ("takes 424.8 ms"), and requests were refused for 24 s after the heal.

**Cause.** The node reported the whole increase of the round trip as the link's delay. The plan kept that for a retention of 30 s or more, and a refused trunk has no stream that could measure it.

**Fix.** The node reports the one-way delay. While the plan allows for a delay, the leader probes that trunk or link four times a second, with a timeout that covers only its declared
round trips, and a success ends the retention. A delay that load causes also disappears with that load. So if it returns within 9 s, a success counts only after a probe has failed on the
unloaded path. Keeping a link open for its heartbeats was rejected, because it needs a reservation on a trunk that nothing may use.

A trunk or relay that is avoided for a shortage keeps its retention. That refuses nobody, because an avoided resource is still used where nothing else serves.

**Cost.** Up to 40 probes a second while paths are slow.

**Test.** `test_plan_ends_no_timely_stream_for_the_delay_of_the_reverse_direction` and `test_trunk_that_was_too_slow_serves_again_soon_after_its_heal` in
`tests/virtual_time/test_slower_trunks.py`, and `test_probe_ends_a_retention_*` in `tests/planning/test_slow_link_retention.py`.
