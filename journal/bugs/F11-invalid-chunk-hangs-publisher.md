# F11: an invalid chunk got no answer

**Finder.** An independent tester (a model).

**Symptom.** The origin discarded all further input, and showed the publisher as active.

**Cause.** aiohttp queues a framing error as the connection's next request, behind the handler that waits for the body.

**Fix.** `runtime/request_bodies.py` passes the error to the body's reader, on every route. It wraps aiohttp's private parser
attribute, because no public hook exists.

**Cost.** One Python call for each read.

**Test.** `tests/runtime/test_request_bodies.py`.
