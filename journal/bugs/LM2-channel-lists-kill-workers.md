# LM2: requests for the channel list killed viewer workers

**Finder.** An independent tester (a model).

**Symptom.** 600 requests for a list of 376 kB within 1 s made an edge kill its workers as `silent`, which closed 56 of 96 streams.

**Cause.** Each response went to every worker, in the pipe of frames and report requests. A late report counted as silence. No budget covered
the handlers of authenticated requests.

**Fix.** A command goes only to the worker of its connection. A worker is silent only if it neither reads nor writes its pipe, or is 10 s behind.
`runtime/route_budgets.py` charges each handler's measured CPU time and response size to its role, and the routes of a role take turns. A worker keeps at most 256 MiB of unread responses.

**Cost.** A `view` or public request that waits 4 s for its budget gets 429. Each request reads the CPU clock twice more.

**Test.** `tests/node/workers/test_large_responses.py` and `tests/runtime/test_route_budgets.py`. In the tester's script, no stream closed and p99 was 18 ms.
