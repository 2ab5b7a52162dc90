# V7: `follow_channel` raised at a proxy's 502

**Found by:** an independent tester (a model).

**Symptom:** Behind nginx, a dead edge made the client raise instead of asking the next one.

**Cause:** Only 429 and 503 were retried.

**Fix:** 408, 429 and every 5xx status are retried.

**Cost:** None.

**Test:** `tests/test_client_resumption.py::test_error_of_a_proxy_is_retried_and_an_invalid_token_is_not`
