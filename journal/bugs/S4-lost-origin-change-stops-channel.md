# S4: a channel stayed down when a recovery undid its origin change

**Found by** an independent tester (a model): every request got "not the origin", and `status` was healthy.

**Cause.** Nodes kept the lost assignment across a snapshot. Dropping it is not enough: the restored origin's watermark and sequence numbers
are below those that the edges hold, so no subscription is granted.

**Fix.** A node whose assignment differs from a snapshot's that is not later reports the channel, and the origin pauses. The planner assigns the
channel again in a new epoch, which raises the counters as a failover does. Edges report too, because a paused origin never saw the lost change.
Rejected: assigning every channel again at each skip, which gives every viewer a gap after each restart of the planners.

**Cost.** One gap marker for the channel's viewers. The tester's case showed a longest stall of 0.09 s.

**Tests.** `test_lost_origin_change_is_reported_until_a_later_assignment` in tests/node/forwarding/test_lost_epochs.py,
tests/planning/test_assignment_conflicts.py.
