# V12: `set_viewer_count` got 404 after a redirect for the channel `v1`

**Found by:** an independent tester (a model).

**Symptom:** The PATCH went to a wrong path.

**Cause:** The edge's URL was cut at the last `/v1/`, which was the channel's name.

**Fix:** The four path segments of the stream route are removed instead.

**Cost:** None.

**Test:** `tests/test_client_resumption.py::test_edge_url_after_a_redirect_does_not_depend_on_the_channel_name`
