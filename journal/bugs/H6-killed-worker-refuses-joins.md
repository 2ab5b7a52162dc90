# H6: joins were refused while the leader's worker restarted

**Finder.** An independent tester (a model).

**Symptom.** After the leader's worker was killed, 11 of 12 feasible joins got `capacity`.

**Cause.** Readiness delayed a candidacy, but never ended a leadership.

**Fix.** An unready leader resigns as soon as one follower can lead. It still votes, so one successor is enough. The first version
also deposed a replica that had just started and won because only it reached the others; such a replica now has 10 s for its first
worker.

**Cost.** One election for each failure of a leader's worker.

**Test.** `tests/end_to_end/test_planning_worker_faults.py`.
