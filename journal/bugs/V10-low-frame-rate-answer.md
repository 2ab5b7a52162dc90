# V10: at 0.2 frames/s, the first frame takes up to 5 s (open)

**Found by:** an independent tester (a model).

**Symptom:** A request had neither a frame nor a refusal for 4.5 s.

**Cause:** The stream starts with a keepalive record, and no live frame exists until the publisher sends one.

**Fix:** None exists. With frames at 0 and 5 s, a request at 1 s is due at 3 s, and each possible answer breaks a promise:

| answer | broken promise |
| --- | --- |
| the frame of 0 s | It is at least 1 s old, and a stream begins at the next live frame. |
| a refusal | No feasible request is refused. |
| the frame of 5 s | An answer within 2 s. |

The same holds whenever frames are further apart than 2 s and the delay bound. Rejecting such channels would reject input that the
documents accept. The third answer is kept: its keepalives tell the viewer within 0.25 s that the stream works.

`stream.ts` has the same choice while the latest keyframe is over 3 s old, because a player cannot start without one. It waits for up to 15 s.

**Cost:** None.

**Test:** `tests/node/viewers/test_known_limits.py`, expected to fail
