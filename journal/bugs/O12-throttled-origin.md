# O12 and K25: a throttled origin's streams ended beside a healthy backup

Found by the project's own runs. An independent tester (a model) wrote the case.

**Cause.** The selection ignored slowness. An earlier attempt used the handover, which was too slow and flapped.

**Fix.** A channel fails over when a child of its origin reports shed streams, and the planner finds the origin slow or has no route around its slow
trunk. A lag alone is not enough, because a busy host causes one. At 10 to 85% of the rate, the one gap came after 0.9 to 1.9 s.
Two first attempts failed. A trunk of both origins moved the channels every 36 s, so a shortage that follows a channel now keeps it where it is.
An edge ended its stream at the failover's gap, because it remembered the old path's shortage.

**Cost.** One needless gap if the slow trunk is common to both origins. A milder throttle is shed, and so fails over, later. Reports have a new optional field.

**Tests.** `tests/planning/test_origin_selection.py::test_slow_*`, and the throttle in `tests/end_to_end/test_origin_faults.py`.
