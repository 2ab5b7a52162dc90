# U1: `follow_channel` asked the silent edge itself

**Found by:** an independent tester (a model).

**Symptom:** With two `edge_urls`, the pause of an edge cost 3.5 s and 13 to 15 frames if the stream had stalled for 1 s at any earlier time.

**Cause:** The request that the earlier stall had started, and its end had cancelled, advanced the cycle of `edge_urls`. Release 679ea37 made no such request.

**Fix:** The first request after a silence or an end skips the edge of that stream.

**Cost:** None.

**Test:** `tests/test_client_resumption.py::test_second_silence_is_also_followed_by_a_request_to_another_edge`
