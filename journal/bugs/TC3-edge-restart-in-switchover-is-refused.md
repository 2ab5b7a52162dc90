# TC3: an edge that restarts during a switchover is refused (open)

**Finder.** An independent tester (a model).

**Symptom.** An edge restarted while a switchover waited for its keyframe. It refused the channel for up to one GOP, and its resume then got a gap marker.

**Cause.** Only nodes that held the previous epoch know the former tree. The new process asks along the successor's tree, which carries nothing yet.

**Not fixed.** Neither option was built. Treating its join as a repair would stop the predecessor without a keyframe, which damages every viewer's picture.
Sending it the former tree needs those routes in the plan, and a proof that no loop forms if its earlier process had already left that tree.

**Test.** `tests/virtual_time/test_restart_in_switchover.py`, an expected failure.

A third option was examined and not built: the successor cancels the switchover when a join waits for it, and the planner begins it again. A viewer that only the successor can serve, or steady joins, would cancel it forever.
