# V13: an invitation to move ended a working stream

**Found by:** an independent tester (a model).

**Symptom:** With a token that was revoked after the stream began, `follow_channel` raised 401 at a `move` record.

**Cause:** It closed the stream before it opened the next.

**Fix:** The next stream opens in a task while the present one is read. A failed move is abandoned. Records that both streams
deliver are yielded once.

**Cost:** Two connections during a move.

**Test:** `tests/test_client_resumption.py::test_stream_continues_if_its_move_fails`
