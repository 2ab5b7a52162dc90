# K11: starts waited for planning steps

**Found by** the project's benchmark, with 12,160 nodes that started with their viewers. Steps took up to 30 s, each released thousands of
snapshots at once, and a node whose connection then timed out waited for the next step.

**Cause.** A start required an epoch that the worker planned after the node's hello. With a worker that is kept busy, no edge starts at any size.

**Fix.** After 0.5 s the leader grants the latest saved epoch, which a majority confirms after the hello. Two processes of a node can then start in one
epoch, so report numbers begin at the wall clock's microseconds. An origin still waits for the step that names its incarnation.

**Cost.** One round of heartbeats for each such grant. The run with 12,160 nodes was not repeated.

**Test.** `test_edge_starts_twice_during_a_long_planning_step_and_its_last_report_counts` in tests/controller/test_control_plane.py.

**J5, a regression** that an independent tester (a model) reproduced in a test: planners ignored the second process if the clock had stepped back between
the starts. A node now numbers its reports from its second epoch, which no earlier process has adopted. That costs one more snapshot per start.
See tests/controller/test_report_order.py.
