# V10: at 0.2 frames/s, the first frame takes up to 5 s (open)

**Found by:** an independent tester (a model).

**Symptom:** A request had neither a frame nor a refusal for 4.5 s.

**Cause:** The stream starts with a keepalive record, and no live frame exists until the publisher sends one.

**Fix:** None. The newest buffered frame is not live, and can have left the 3 s buffers. A refusal would deny a feasible request.

**Cost:** None.

**Test:** `tests/node/viewers/test_known_limits.py`, expected to fail
