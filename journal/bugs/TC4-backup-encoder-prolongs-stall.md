# TC4: a backup encoder turns a short stall into a freeze

Found by an independent tester (a model).

**Symptom.** With a GOP of 10 s, a stall of 0.8 s left viewers without frames for 7 s.

**Cause.** The backup was selected although it had no recent keyframe, and the recovered main encoder then stood by.

**Fix.** The publisher of the latest published frame is selected again if it resumes before its successor has published one.

**Cost.** None.

**Test.** `tests/node/ingest/test_stalled_publisher.py`
