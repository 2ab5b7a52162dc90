# V1: a short stall of a link worker ended most streams

**Found by:** an independent tester (a model).

**Symptom:** After a 0.5 s pause of an origin's link worker, the delay stayed near 0.5 s, and streams ended with `capacity`.

**Cause:** The worker repeats the shaper's bucket, so it sent its backlog at the reserved rate. The shaper counted that backlog as
sent: it requested no rate, and its heartbeats reported no wait for tokens, so the children took the lag for an overloaded path.

**Fix:** A worker with an overdue report accepts no data, like a full socket. A worker whose writes wait for tokens reports its
balance, and the shaper's bucket is lowered to it.

**Cost:** One event per write while a worker waits for tokens.

**Test:** `tests/node/test_link_tls.py::test_backlog_of_a_stalled_link_worker_is_charged_to_the_shaper`
