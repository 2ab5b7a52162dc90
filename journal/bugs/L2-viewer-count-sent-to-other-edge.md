# L2: `set_viewer_count` went to another edge of the metro's name

**Found by:** an independent tester (a model).

**Symptom:** It raised 404 `unknown_subscription`.

**Cause:** The PATCH needs a new connection, which took the name's next address.

**Fix:** It goes to the stream's peer address, with the name in `Host` and for TLS. A client that cannot choose the address must
still subscribe at an edge's own URL.

**Cost:** None.

**Test:** `tests/end_to_end/test_metro_name.py::test_viewer_count_is_sent_to_the_serving_edge`
