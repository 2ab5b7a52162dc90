# T5: a removed relay keeps its children on a full trunk

**Found by** an independent tester (a model), with random operator changes under load. `apply` removed a relay and exited 0 with no ended
viewer. The children never moved, SIGTERM waited its whole 10 s, and other edges then had late frames or a gap marker.

**Cause,** from the code. The move needs capacity for both branches. The cutover of D6 applies only to planned branches of a stopping
edge, and the plan has none for a removed one.

**Still open.** Stop the edge with SIGTERM before removing it.

**Test.** tests/end_to_end/test_confirmed_changes.py::test_child_leaves_a_removed_relay, expected to fail on the full trunk.
