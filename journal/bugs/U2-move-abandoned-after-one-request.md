# U2: `follow_channel` stayed on a drained edge

**Found by:** an independent tester (a model).

**Symptom:** The client never moved if the next of its `edge_urls` was down.

**Cause:** Since the fix of V13 a move made one request, and an edge invites each stream once.

**Fix:** A move asks each edge once.

**Cost:** A client with a revoked token makes one request for each edge.

**Test:** `tests/test_client_resumption.py::test_move_asks_the_other_edges_if_the_next_one_is_down`
