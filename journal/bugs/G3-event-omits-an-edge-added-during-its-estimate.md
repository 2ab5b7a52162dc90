# G3: an event omitted the edge of a simultaneous `apply`

**Found by** an independent tester (a model), on real processes.

**Symptom.** `event add` for all edges began 1 s after an `apply` that added one. Both exited 0, and the event had 2 of 3 edges.

**Cause.** The event's edges came from the topology before its estimate.

**Fix.** When it is saved, the event follows the topology's changes as a saved one would. A removed channel rejects it.

**Cost.** None.

**Test.** tests/end_to_end/test_event_with_added_edge.py.
