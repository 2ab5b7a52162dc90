# O7: a drain ended streams with a long delay bound or rare frames

Found by an independent tester (a model). Viewers got `no_publisher` while both origins had one.

**Cause.** A handover was overdue 1.6 s after the last frame, although it waits for the delay bound, and the last frame can be old.

**Fix.** The deadlines count from the report that asks for the epoch. Above a bound of 400 ms, the planner names the delay of the slowest path plus
400 ms as the wait. A bound of 60 s then paused for 0.99 s.

**Tests.** `tests/node/forwarding/test_handovers.py`, `tests/planning/test_origin_selection.py::test_handover_waits_for_the_paths_and_not_for_a_long_delay_bound`.
