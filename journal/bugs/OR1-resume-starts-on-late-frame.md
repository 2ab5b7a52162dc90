# OR1: a resume started although its path had stalled

**Found by** a developer (a model), when a grant that was one byte longer changed the schedule of `test_no_stream_of_a_slow_origin_has_only_late_frames`.

**Symptom.** Below a throttled origin, a resume got only frames that were at least 0.44 s old, and then `end`.

**Cause.** A timer started it 0.42 s after the newest frame had arrived. Data counted as live for 1 s.

**Fix.** A stream starts between two arrivals only while the newest data is within the delay bound, or 0.4 s. Otherwise it waits for the next frame or keepalive.

**Second fix.** With 40 other seeds of that test, one still had such a stream, whose newest frame arrived late. That prevented a start only on a path that was known to be slow.
It now also does if the frame's delay has grown by 80 ms, and [no offset of the clocks](CG1-clock-offset-refuses-joins.md) explains its lateness. A unit test shows this case; over 90 further simulations did not, even without the fix.

**Cost.** That wait. A request gets 503 if no frame is on time before its deadline.

**Test.** `test_resume_does_not_start_on_a_newest_frame_that_is_late` and `test_no_stream_starts_on_frames_that_a_growing_queue_has_made_late` in `tests/node/viewers/test_feed.py`.
