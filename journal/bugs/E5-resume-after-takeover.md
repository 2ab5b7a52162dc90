# E5: a buffered resume got a gap after a backup encoder's takeover

**Found by:** an independent tester (a model).

**Symptom:** The backup took over 1.4 s after its keyframe. A resume from that point, 1.9 s later and at an edge without the channel, got
`not_buffered` for 98 frames that the edge's parent had.

**Cause:** The retained GOP kept the `origin_time_us` of its arrival. Edges take a frame that is 3 s older than the newest for expired, but
the buffers count from its numbering.

**Fix:** Retained frames get the time of the takeover, as those that wait for rate already got the end of their wait. The test of a handover's
first keyframe now identifies it by its payload instead of its time.

**Cost:** The delay metrics omit the time for which a frame was retained.

**Not covered:** An edge that has received none of a replay after 0.5 s still estimates the age from the frame rate.

**Test:** `test_retained_frames_are_not_older_than_their_time_in_the_buffers` in `tests/node/ingest/test_origin_readiness.py`
