# CF4: a move gave a lagging consumer a gap

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** A consumer of `follow_channel` that played over 3 s behind lost frames when its edge was drained. At 1 Mbit/s and 8 s behind, it lost 24.
  At 10 s it loses frames without a drain too, because the buffers of its connection are full.
- **Cause.** The move resumed after the last yielded frame, which had left the buffers. The client then closed the stream that still had the rest.
- **Fix.** The client reads the first record of the new stream. If that is a gap, it switches only once the present stream has covered it, is silent or ends.
- **Cost.** Both streams stay open for the lag above 3 s.
- **Test.** `test_move_waits_until_the_present_stream_has_covered_the_gap_of_the_next` in `tests/test_client_resumption.py`.
