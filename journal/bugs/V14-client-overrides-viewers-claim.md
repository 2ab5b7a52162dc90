# V14: the Python client overrode a token's `viewers` claim

**Found by:** an independent tester (a model).

**Symptom:** A stream with a claim of many viewers counted as one.

**Cause:** The client sent `viewers=1` by default.

**Fix:** `viewer_count` defaults to None, which sends no parameter.

**Cost:** None.

**Test:** `tests/test_client_resumption.py::test_request_leaves_the_viewer_count_to_the_token`
