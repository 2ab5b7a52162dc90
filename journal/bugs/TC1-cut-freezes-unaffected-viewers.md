# TC1: a trunk cut freezes unaffected viewers

Found by an independent tester (a model).

**Symptom.** With a GOP of 10 s, one cut stopped the healthy origin at once, and all viewers waited 6 s for the backup's keyframe, without a
record.

**Cause.** The planner did not know whether the successor could start. A standby retains its GOP for only 3 s.

**Fix.** An inactive origin reports `keyframeless_channels`. The planner begins no urgent switchover to those, so the viewers behind the cut
get `end`, and a planned switchover follows near the keyframe. Declining only the urgent one failed: the planned one began in the next
epoch, and the waiting repair stopped the predecessor just the same. Starting inside the GOP was rejected, because those pictures are not
decodable, and records would have no marker.

**Still open:** if the active publisher is lost, or a fault interrupts a running switchover, the wait for the keyframe is silent.

Keyframes 4 s apart freeze too if a path cannot carry the replay (`test_takeover_behind_a_narrow_link_takes_*`). On wide paths, they paused for at most 1.3 s in 28 simulated takeovers.

**Cost.** One report field. With a GOP over 4 s, the viewers behind a cut are refused until the next keyframe, also in some cases between
1.5 and 3 s after one, which a retained GOP would have served.

**Test.** `test_working_origin_is_left_only_for_a_backup_that_can_start` in `tests/planning/test_origin_selection.py`
