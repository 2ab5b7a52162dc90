# SW4: a stall of both encoders reverts a switchover with a gap (open)

**Found by** `relaytree search`, seed 8106. Both publishers of a channel stalled during a switchover. The planner returned the channel to its predecessor by a failover, so every viewer got a gap marker.

**Cause.** The inactive origin reports a silence 0.1 s before the active one, so that a shared stall causes no failover. A switchover exchanges the roles.
Here the successor reported the silence as the inactive origin, just before it got the final sequence number. The predecessor had stopped, but kept the active origin's later deadline.
So the planner saw a final sequence number, a silent successor and a predecessor with a publisher, and `_advance_switchover` reverted the change.

**No regression.** The seed passes at 58d72207, where the final sequence number arrives just before the successor's deadline. With the stall 10 or 20 ms earlier, that commit gives the same seven gaps.

**A possible fix, not tried.** The successor of a running switchover uses the later deadline, and the predecessor calls `ChannelInput.update_state` when it stops, before it reports the final sequence number.

**Test.** `shared-stall-during-switchover` in `tests/virtual_time/test_stored_scenarios.py`, an expected failure.
