# T5: a removed relay keeps its children on a full trunk

**Found by** an independent tester (a model), with random operator changes under load. `apply` removed a relay and exited 0 with no ended
viewer. The children never moved, SIGTERM waited its whole 10 s, and other edges then had late frames or a gap marker.

**Cause,** from the code. The move needs capacity for both branches. The cutover of D6 applies only to planned branches of a stopping
edge, and the plan has none for a removed one.

A removed node also has no control session, so it cannot release a reservation in parts.

**Fix.** If a second copy of its links does not fit, a removed relay is *retiring*, like a removed origin. The planner treats it as stopping, and removes
it when no further channel can move. With 12 and 24 channels on trunks at 96%, `apply` took 9 s and no frame was lost.

**Cost.** `apply` waits for the handover, and the topology is planned twice. The relay's own viewers still end at once.

**A reused address** at first prevented the retirement. The relay now retires then too, and the edge that waits for its address relays nothing
meanwhile.

**Tests.** `test_child_leaves_a_removed_relay` in tests/end_to_end/test_confirmed_changes.py, and tests/planning/test_drains.py.
