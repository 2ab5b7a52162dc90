# M3: an event omitted edges that were added later

**Found by** an independent tester (a model). An event for all edges reserved nothing for a new one.

**Cause.** Sites were resolved to edges once.

**Fix.** An event keeps its sites, and `apply` updates its edges.

**Cost.** Events have the optional field `sites`. Those of earlier releases keep their edges.

**Tests.** tests/controller/test_event_estimates.py.
