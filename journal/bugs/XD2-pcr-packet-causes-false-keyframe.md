# XD2: a PCR packet without a payload causes a false keyframe

Found by an independent tester (a model), in the fix of [IG11](IG11-nal-units-are-false-keyframes.md).

**Symptom.** With GStreamer's `mpegtsmux bitrate=900000` and `alignment=nal`, 10 of 19 keyframes and 8 of 20 joins began with a P slice.

**Cause.** That muxer sets `payload_unit_start_indicator` in PCR packets without a payload. Each counted as an unreadable picture without `random_access_indicator`,
so the indicator of the next delimiter looked like that of a keyframe.

**Fix.** A packet starts a PES packet only if it has a payload: in the segmenter, in the lookahead for the first slice, and in the steady pass. The tables, HLS and the picture buffer already required one.

**Cost.** One more comparison for each unit start.

**Test.** `test_pcr_packet_without_a_payload_starts_no_picture` in `tests/node/ingest/test_divided_pictures.py`
