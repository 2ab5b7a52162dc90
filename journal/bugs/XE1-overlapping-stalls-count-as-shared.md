# XE1, XE2: the planner misjudged which stalls are shared

**Found by** an independent tester (a model), on real processes. Both came from the fix of VT6.

**XE1.** The backup encoder hung. 2 s later the main one stalled, and one site's trunk was cut. Any two overlapping stalls counted as shared, so the channel moved to the dead encoder,
and the other site's viewer lost 83 frames.

**XE2.** The origin was lost after its encoder had resumed from a shared stall, but before the backup encoder had. The planner had forgotten the stall, and the stream ended.

**Fix.** A wrong guess costs little if the origin is lost, because its streams end otherwise. So any overlap counts again there, until both publishers have resumed.
After a cut, a wrong guess interrupts working viewers. So both publishers must still be silent, since times at most 1 s apart. One rule for both faults would keep one of the two bugs.

**Gain.** Both scripts pass, as do those of VT6 and FA8. **Cost.** A cut during a shared stall causes no failover if the encoders' latencies differ by over 1 s.

**Still open.** An encoder that hangs within that 1 s looks like a shared stall. So does an older one after a change of leader, because the planner times the stalls by its own clock.
The second case is an expected failure. Origins could report each stall's age, which would remove the second case.

**Test.** `test_fault_selects_an_unready_backup_*` in `tests/planning/test_origin_selection.py`.
