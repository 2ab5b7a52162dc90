# M11: a removed edge kept its demand

**Found by** an independent tester (a model). `planner_pairs` stayed 1.

**Cause.** Viewer counts were filtered by removed channels only.

**Fix.** Removed nodes are filtered too.

**Cost.** None.

**Tests.** tests/end_to_end/test_removed_edge_demand.py.
