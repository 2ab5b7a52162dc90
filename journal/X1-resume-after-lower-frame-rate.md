# X1: a buffered resume got a gap after the frame rate fell (partly fixed)

**Found by** an independent tester (a model), on real processes.

**Symptom.** A stream fell from 60 to 10 frames/s. A resume that was 0.8 s old, behind an idle 270 ms trunk, got `not_buffered` for 46 frames.

**Cause.** After 0.5 s without a replayed frame, the edge estimates the age of `after` from the present frame rate. The round trip was longer.

**Fix.** That timeout includes the path's round trip, up to the deadline of the answer.

**Cost.** A starved replay gets its gap or refusal that much later.

**Open.** The estimate is still too high if a full link starves the replay. An exact age needs a new field in the link protocol, which was not attempted.

**Test.** `test_fall_of_the_frame_rate_does_not_expire_a_buffered_resume` in `tests/node/viewers/test_feed.py`.
