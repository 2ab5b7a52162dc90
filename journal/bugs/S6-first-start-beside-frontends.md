# S6: `--first-start` beside running frontends crashed every planner

**Found by** an independent tester (a model): an AssertionError at each start, also after the frontends had stopped.

**Cause.** The log began with a skip entry, which renumbers the current plan, and there was none.

**Fix.** The skip renumbers the empty plan of the configuration's topology, and the next entry is a snapshot, so that a backup is complete.

**Cost.** None.

**Test.** `test_first_start_beside_running_processes_continues_above_their_epoch` in tests/end_to_end/test_restores.py.
