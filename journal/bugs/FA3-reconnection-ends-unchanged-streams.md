# FA3: a reconnection ends unchanged streams (also FA4)

Found by an independent tester (a model).

**Symptom.** Six steady channels shared a full trunk. When their encoders reconnected, or their origins restarted in turn, two or three
ended with `capacity`.

**Cause.** Each request's meter started from the prior for new video, which raised the envelope from 2.6 to 6.8 Mbit/s. A padded stream
above its declaration did the same.

**Fix.** The plan's measured descriptor is the new meter's prior, and a padded stream starts at the plan's rate. The [minimum
meter](../minimum-descriptors.md) counts that descriptor as five minutes of history. A publisher that stands by resets its minimum to the
plan's at each keyframe.

**Cost.** An encoder that returns with another kind of stream is measured from the old values. One with a lower padded rate keeps the old
reservation for 10 s.

**Test.** `tests/node/ingest/test_continued_streams.py`
