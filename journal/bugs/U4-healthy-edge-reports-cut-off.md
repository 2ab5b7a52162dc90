# U4: a healthy edge said that it was cut off

**Found by:** an independent tester (a model).

**Symptom:** Without planners, and with the origin of the first channel down, an unknown channel got 503 `unreachable` instead of 404.

**Cause:** The fix of L7 probed only the origin and the sources of one channel.

**Fix:** The edge probes every origin.

**Cost:** Without a leader, such requests cause up to four probes a second from an edge to each origin.

**Test:** `tests/node/viewers/test_steering.py::test_edge_is_not_cut_off_while_any_origin_answers`
