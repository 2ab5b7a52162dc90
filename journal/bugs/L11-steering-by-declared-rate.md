# L11: steering used the declared rate of a stream that exceeds it

**Found by:** an independent tester (a model).

**Symptom:** The redirects went to nearly full edges, which refused, although another edge was empty.

**Cause:** Steering compared the probed share with `bitrate_kbps`, but admission uses the measured mean.

**Fix:** Both use the descriptor's mean rate.

**Cost:** None.

**Test:** `tests/end_to_end/test_steering_of_underdeclared_stream.py`
