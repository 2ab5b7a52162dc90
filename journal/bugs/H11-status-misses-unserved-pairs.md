# H11: `status` missed pairs without video

**Finder.** An independent tester (a model).

**Symptom.** A throttled origin ended streams while the state was `degraded`, with no affected viewer.

**Cause.** Health read only the plan's refusals.

**Fix.** The problem `unserved_pairs` counts the pairs that edges report without a working parent in 3 of 5 seconds. Viewers that
do not retry after an `end` appear only in the edge's `viewer_ends` metric.

**Cost.** None.

**Test.** `tests/controller/test_status_evidence.py`.
