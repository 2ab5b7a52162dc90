# VT6, FA8: a cut around a stall of both encoders caused no failover

**Found by** `relaytree search`, seed 80013, and on real processes by an independent tester (a model). The streams ended, and their resumes lost 95 frames, although the backup origin had an idle path.

**Cause.** An inactive origin offers a publisher only after 1.2 s, so that it does not take the channel when both start together. Until then it reported the publisher as stalled.
The planner remembered shared stalls to cover that time, but only for a lost origin. [An attempt](../failed-seeds.md#fixed) to use them for a cut failed: the successor's stale report reverted the switchover.

**Fix.** Origins report `starting_channels`, and the planner's memory is deleted. Streams that a fault has interrupted move to a backup whose publisher is starting, or stalled while the active one is too.
A starting publisher of the assigned origin counts as sending, so nothing reverts the change.

**Gain.** The tester's script and the stored scenario end no stream. A backup whose encoder has just connected now also replaces a failed origin at once, and one that never resumed is no longer chosen.

Two regressions of this fix are [XE1 and XE2](XE1-overlapping-stalls-count-as-shared.md), which restored the planner's memory.

**Cost.** One field in an origin's report, and one more report when a standby publisher starts.

**Limit.** The origins report a stall, or its end, about 0.1 s apart. If the verdict on a cut falls between them and some viewers are still served, the others get `end` before a planned switchover.

**Tests.** `cut-after-shared-stall` in `tests/virtual_time/test_stored_scenarios.py`, and `test_fault_selects_an_unready_backup_*` in `tests/planning/test_origin_selection.py`.
