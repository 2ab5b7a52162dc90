# E2: the Python client made one DNS lookup per request

**Found by:** an independent tester (a model).

**Symptom:** With lookups of 0.3 s, 400 streams of one `Client` resumed from a killed edge after up to 4.1 s, and 48 to 73 of them got a gap.
The client of 679ea37 took 0.84 s.

**Cause:** Ordering a name's addresses for each request required turning off aiohttp's DNS cache, which also shares concurrent lookups.
The lookups then queued for 32 threads.

**Fix:** Concurrent requests share one lookup, and each orders its own copy of the result. The case now takes 0.63 s.

**Test:** `test_concurrent_requests_share_one_lookup` in `tests/test_client_resumption.py`
