# A pause between the feed and the worker left late frames unmarked (fixed)

**Found by:** a new test of the direct write path.

**Symptom:** After a pause of 0.6 s, a frame of that age reached its viewer without a `late` record.

**Cause:** A worker took any frame that was late at its arrival for one that the feed had marked. But the pause can lie between the feed's check and that arrival,
and the HLS packagers of a whole read run in between.

**Fix:** The sender says so, by negating the frame's delay bound. The steady path never does, because it takes only timely frames. Outside it, the few
statements between the feed's check and `ResponseGroup.write_frame` remain, like those of K29.

**Cost:** One reading of the clock for each frame outside the steady path.

**Test:** `tests/node/output/test_server.py::test_direct_write_emits_no_backlog_as_live_after_a_pause`
