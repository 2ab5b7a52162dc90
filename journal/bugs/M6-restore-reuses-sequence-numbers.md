# M6: a restore made a channel reuse sequence numbers

**Found by** an independent tester (a model), for a channel that changed its origin both before and after the backup.

**Cause.** The restored assignment equalled the one that its origin had last served, so that origin continued with its old counters.

**Fix.** [S4's](S4-lost-origin-change-stops-channel.md): the origin pauses until the planner has assigned the channel in a new epoch.

**Cost.** One gap marker.

**Tests.** tests/model/test_stale_indexes.py, tests/end_to_end/test_restore_sequence_numbers.py.
