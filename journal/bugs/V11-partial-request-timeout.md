# V11: a partial request outlasted the first-request timeout

**Found by:** an independent tester (a model).

**Symptom:** The connection stayed open for 135 s instead of 30 s.

**Cause:** The first byte cancelled the timeout.

**Fix:** The end of the request's headers cancels it.

**Cost:** One regular expression search per connection.

**Test:** `tests/node/viewers/test_edge_limits.py::test_partial_request_is_closed_at_the_first_request_timeout`
