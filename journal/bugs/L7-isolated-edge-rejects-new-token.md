# L7: an isolated edge answered a new, valid token with 401

**Found by:** an independent tester (a model).

**Symptom:** `follow_channel` raised instead of asking a healthy edge.

**Cause:** The edge gave a final answer from a stale epoch.

**Fix:** Before a 401 or 404 for a plain stream request, an edge without contact to a leader probes the channel's origin and its
site's sources. If none answers, the answer is 503 `unreachable`. A planner outage alone still gives 401.

**Cost:** A wrong token gets 503 from an edge that is cut off, after up to 0.25 s.

**Test:** `tests/end_to_end/test_clients_of_isolated_edge.py::test_isolated_edge_does_not_reject_the_current_token`
