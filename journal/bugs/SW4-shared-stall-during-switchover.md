# SW4: a stall of both encoders reverted a switchover with a gap

**Found by** `relaytree search`, seed 8106. Both publishers of a channel stalled during a switchover. The planner returned the channel to its predecessor by a failover, so every viewer got a gap marker.

**Cause.** The inactive origin reports a silence 0.1 s before the active one, so that a shared stall causes no failover. For the planner, the successor is active from the switchover's first epoch.
The origins exchanged their deadlines only at the stop. So the planner saw a final sequence number, a silent successor and a predecessor with a publisher, and reverted the change.

**Fix.** The deadline follows the planned assignment. The timer of an origin with a backup also expires at the earlier deadline, so an epoch need not restart it.

**Limit.** If the switchover's first epoch arrives in the 0.1 s between the two deadlines, the successor has already reported the silence. That case was not played.

**Test.** `shared-stall-during-switchover` in `tests/virtual_time/test_stored_scenarios.py`.
