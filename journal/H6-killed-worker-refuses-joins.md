# H6: joins were refused while the leader's worker restarted

**Finder.** An independent tester (a model).

**Symptom.** After the leader's worker was killed, 11 of 12 feasible joins got `capacity`.

**Cause.** Readiness delayed a candidacy, but never ended a leadership.

**Fix.** An unready leader resigns as soon as one follower can lead. It still votes, so one successor is enough.

**Cost.** When all planners start, the leadership can change once, to the first whose worker is ready.

**Test.** `tests/end_to_end/test_planning_worker_faults.py`.
