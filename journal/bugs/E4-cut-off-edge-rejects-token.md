# E4: a cut-off edge answered a valid token with 401

**Found by:** an independent tester (a model).

**Symptom:** The view token was rotated while an edge was isolated. `follow_channel` raised there within 7 s of the cut, and at any time
if the channel was named `News (HD)`.

**Cause:** Only `StreamProtocol` checked whether the edge is cut off. Such names, `HEAD` and headers in several segments go to aiohttp's route.
The check also trusted a control session until its long timeout.

**Fix:** That route makes the same check, and a session with an overdue acknowledgement no longer counts for it.

**Test:** `test_isolated_edge_answers_an_unknown_token_with_503` in `tests/end_to_end/test_clients_of_isolated_edge.py`
