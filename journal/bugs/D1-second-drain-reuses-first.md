# D1: a second drain moved traffic back to the first target

**Found by** an independent tester (a model). Both drains said "safe to stop", and stopping both ended every stream behind them.

**Cause.** All drained resources had the same price, and stayed open to any tree. A join whose other path was full could also take one.

**Fix.** A drained resource that a plan no longer uses is closed to every tree and backup route. That follows from the saved plan, so a new
leader agrees without a new field. An epoch that reacts to a fault opens them, because a stream must not end while a path remains. One of
400 random schedules then showed a further way in: an incremental extension took a drained ingress as its relay.

**Cost.** A join whose only path with capacity is safe to stop is refused until `undrain`. While a drain is in force, each change of routes
scans the route table once.

**Tests.** tests/planning/test_drains.py, tests/controller/test_drain_safety.py, tests/end_to_end/test_safe_targets.py.
