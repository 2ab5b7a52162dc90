# P6: a backup from a recovering leader was empty

**Finder.** An independent tester (a model).

**Symptom.** A consensus test found an empty saved log on the leader in 3 of 39 runs under load. `backup` reads the same log, and
replaces its file. It was not shown with that command.

**Cause.** A restarted replica leads as soon as a majority has synced its log, but hid that log until its own sync had ended.

**Fix.** A leader's log counts as current.

**Cost.** None.

**Test.** `tests/consensus/test_service.py`, `test_leader_that_awaits_its_first_sync_has_the_whole_log_for_a_backup`.
