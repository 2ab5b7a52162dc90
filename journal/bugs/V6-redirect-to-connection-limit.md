# V6: steering redirected to an edge at its connection limit

**Found by:** an independent tester (a model).

**Symptom:** Viewers got 503 `connection_limit` beside edges with free connections.

**Cause:** The free share ignored connections.

**Fix:** It includes them. Because a probe is reused, an edge above its limit also redirects a plain request to `/v1/watch`, and
closes the connection.

**Cost:** None.

**Test:** `tests/node/viewers/test_edge_limits.py::test_edge_at_its_connection_limit_reports_no_capacity_and_redirects`
