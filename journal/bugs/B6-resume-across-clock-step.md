# B6: a step of the origin's clock turns a buffered resume into a gap

**Finder.** An independent tester (a model), on real processes.

**Symptom.** After the origin's wall clock stepped 5 s forward, a resume 1.5 s behind got `not_buffered` for 16 frames that the origin still had.

**Cause.** `Admission._compute_age_s` takes the difference of two origin times for an age.

**Fix.** A step looks like a publisher's pause, so the age omits the longest pause. The parent's replay limit still reveals frames that have expired.

**Cost.** An expired resume across a real pause gets its gap a round trip later.

**Test.** `tests/node/forwarding/test_request_starts.py`.
