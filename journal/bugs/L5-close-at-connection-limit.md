# L5: an edge at its connection limit closed connections without an answer

**Found by:** an independent tester (a model).

**Symptom:** 237 of 300 simultaneous requests got no 503.

**Cause:** It closed every connection beyond 64 above the limit.

**Fix:** It holds 128 such connections at a time, and leaves more in the listener's backlog. Each has 1 s for its request.

**Cost:** None.

**Test:** `tests/node/viewers/test_edge_limits.py::test_every_connection_above_the_limit_gets_503`. A first version filled the default
limit of 16,384, which exhausted the ephemeral ports of the machine, also in its control.
