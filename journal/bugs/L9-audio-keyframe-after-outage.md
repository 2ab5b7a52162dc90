# L9: an audio packet became a keyframe after a source outage

**Found by:** an independent tester (a model).

**Symptom:** New `stream.ts` viewers began at a P picture after an outage of over 5 s.

**Cause:** All elementary streams had expired, so the first to return was the reference stream.

**Fix:** Over 2.5 s without a PES packet of any stream do not count toward the expiry of one.

**Cost:** None.

**Test:** `tests/end_to_end/test_publisher_edge_cases.py::test_transport_stream_begins_at_a_video_keyframe_after_a_source_outage`
