# YB4: a new publisher's leading audio joins the previous one's segment

Found by an independent tester (a model).

**Symptom.** A publisher that started inside a GOP replaced another. The last listed fMP4 segment of the previous one then got 404 at every edge.

**Cause.** The audio before the new publisher's first keyframe has no stamp, so edges appended it to the open part. Its timestamps fell, which the muxer rejects.

**Fix.** If another publisher's first frame begins no part, it gets `END_STAMP`. Edges then add nothing to the open part, and the next stamp closes it as before.
Dropping that audio at the origin would change `stream.ts`. Filtering it in the muxer would leave it in MPEG-TS segments.

**Cost.** 7 bytes for each such change. HLS omits that audio.

**Test.** `test_audio_before_a_new_publishers_first_keyframe_joins_no_segment_of_the_previous_one` in `tests/virtual_time/test_hls.py`.
