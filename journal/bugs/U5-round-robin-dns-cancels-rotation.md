# U5: round-robin DNS sent every retry to the same edge

**Found by:** an independent tester (a model).

**Symptom:** Against scripted edges, `follow_channel` asked only the refusing one of two addresses whose order alternated between lookups.

**Cause:** The fix of L1 rotated each answer by one more position, which cancelled the rotation of the DNS server.

**Fix:** The least recently used address is first.

**Cost:** None.

**Test:** `tests/test_client_resumption.py::test_retry_at_the_metro_name_uses_the_other_address`
