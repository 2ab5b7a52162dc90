# B12: an edge that had missed a handover refused expired resumes

**Found by** an independent tester (a model), on real processes.

**Symptom.** An edge was killed just before a drain of the origin, and restarted 10 s later. For 3 s, its viewer's resume got 503 `capacity` instead of a gap.

**Cause.** The edge dated the former origin's last frames from the time at which it learned of the handover, and so took them for buffered.

**Fix.** They count as buffered only while the replay limit is still at the new origin's first frame.

**Cost.** None. An edge that starts within 3 s of a handover can still refuse such a resume until that frame expires.

**Test.** `test_edge_that_restarts_after_a_handover_answers_an_expired_resume_with_a_gap` in `tests/node/forwarding/test_handovers.py`.
