# L4: a restarted home edge made steering pass over the standby

**Found by:** an independent tester (a model).

**Symptom:** Without planners, viewers got 503 `capacity` for channels that were live at the standby.

**Cause:** An edge without an epoch answered a probe like a full one, and the standby follows only a failed edge.

**Fix:** It adds a second byte to its answer, which earlier releases do not read, and steering treats it as failed. An edge whose
link is full now checks for a redirect every 0.1 s after the first 0.5 s, and not only once.

**Cost:** None.

**Test:** `tests/end_to_end/test_steering_after_edge_restart.py`
