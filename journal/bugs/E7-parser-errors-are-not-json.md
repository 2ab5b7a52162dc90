# E7: errors of the HTTP parser were not JSON

**Found by:** an independent tester (a model), on real processes.

**Symptom:** A request line or header above 8,190 bytes, or a malformed request, got a 400 with plain text instead of `reason` and `message`.

**Cause:** aiohttp answers such a request before any middleware runs.

**Fix:** The connection's handler encodes that answer as `bad_request`. It has no cost.

**Test:** `tests/runtime/test_malformed_requests.py`
