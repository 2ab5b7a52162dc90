# L1: retries at a metro's name all went to one isolated edge

**Found by:** an independent tester (a model).

**Symptom:** `follow_channel` got no frame in 25 s, beside healthy edges.

**Cause:** The connection stayed open after the refusal, and the client's pool reused it.

**Fix:** The client keeps no connection to a name that has several addresses, and each new connection starts at the next address.
For other pooling clients, an edge closes the connection after `unreachable`, `not_ready`, `draining` and `shutdown`.

**Cost:** A handshake for each such retry, and a DNS lookup for each connection of the Python client.

**Test:** `tests/end_to_end/test_metro_name.py::test_follow_channel_asks_another_edge_after_a_refusal`
