# LC2: a failover that waits for the backup's keyframe is never repeated

Found by an independent tester (a model), in the fix of TC1.

**Symptom.** After a cut, 1,000 viewers stayed refused for 40 s, because the backup origin could not serve one other viewer.

**Cause.** The rule that saves the majority applied only in the epoch of the fault. If the backup had no recent keyframe then, a planned switchover was to follow, but that must keep every viewer.

**Fix.** The planner remembers the interrupted edges, and repeats the trial when the backup reports a keyframe. The majority had frames again after 3.3 s.

**Cost.** A new leader does not know those edges.

**Test.** `tests/planning/test_admission_order.py::test_failover_for_the_majority_follows_when_the_backup_has_a_keyframe`
