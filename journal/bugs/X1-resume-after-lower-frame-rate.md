# X1: a buffered resume got a gap after the frame rate fell

**Found by** an independent tester (a model), on real processes.

**Symptom.** A stream fell from 60 to 10 frames/s. A resume that was 0.8 s old, behind an idle 270 ms trunk, got `not_buffered` for 46 frames.

**Cause.** After 0.5 s without a replayed frame, the edge estimates the age of `after` from the present frame rate. The round trip was longer.

**First fix.** That timeout includes the path's round trip, up to the deadline of the answer. The estimate was still too high if a full link starved the replay.

**Failed attempt.** Each grant carried samples of the parent's buffer ages. They missed the frames of an outage, and 9 of 300 outage schedules healed late instead of 3.

**Fix.** The parent answers a resume's request with the origin time of its first frame, ahead of the frames, and relays pass it on. Only a known time or the replay
limit now justifies a gap. The estimate decides only when a starved replay is refused. The same 3 of 300 schedules heal late as before.

**Cost.** One control message for each first frame that a resume requests. Below a parent of an earlier release, or while an overloaded edge requests no replay,
an expired resume can get 503 for up to 3 s before it gets its gap.

**Tests.** `tests/node/forwarding/test_resume_after_frame_rate_change.py`, and `test_fall_of_the_frame_rate_does_not_expire_a_buffered_resume` in
`tests/node/viewers/test_feed.py`.
