# L6: `follow_channel` resumed at the edge that had just failed

**Found by:** an independent tester (a model).

**Symptom:** After a redirect to the next edge of its list and that edge's isolation, it lost 130 frames.

**Cause:** It continued from the asked URL, and ignored the redirect. The second refusal took so long that `after` left the
buffers.

**Fix:** It skips the target of the latest redirect once. The address of a failed stream is the last of its DNS name for 3 s. A
stream that has delivered frames is resumed without the retry interval.

**Cost:** None.

**Test:** `tests/end_to_end/test_clients_of_isolated_edge.py::test_redirected_client_does_not_resume_at_the_edge_that_failed`
