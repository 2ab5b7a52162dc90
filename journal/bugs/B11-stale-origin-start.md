# B11: a backup origin did not take over after two restarts

**Found by** an independent tester (a model), in one run on real processes.

**Symptom.** A backup origin restarted twice while the planners were isolated and two frontends were paused. After the heal, the channel did not fail over.

**Cause.** A frontend can deliver an exited process's start request after the running process has started. `origin_starts` then names the exited one, and
the planner ignored every report of the running one. For an active origin, the same request caused a needless failover. The tests show both at the planning
engine. The run itself was not repeated, so it may have had another cause too.

**Fix.** A report also counts if its epoch is at least the one that names the other process, because its sender has outlived that start. The origin sends
such a report at once. Until then its publishers count as unknown, not as absent. A frontend also withdraws the request of a closed connection.

**Cost.** An active origin that restarts without being declared lost fails over at its first report, not at the epoch of its start.

**Test.** The `..._delayed_start_request...` tests in `tests/planning/test_origin_failover.py`.
