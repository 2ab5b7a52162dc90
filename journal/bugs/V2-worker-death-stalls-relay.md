# V2: one viewer worker's death ended the other's streams

**Found by:** an independent tester (a model).

**Symptom:** With 16,000 viewers of one channel, the relay process stalled for about 2 s after a worker was killed.

**Cause:** `ResponseGroup` copied its list of connections for each removed stream, and also for each added one, which includes
every stream after a gap.

**Fix:** Membership is a dictionary, and the list is copied once, at the next frame.

**Cost:** One dictionary entry per stream.

**Test:** `tests/node/viewers/test_response_group.py`
