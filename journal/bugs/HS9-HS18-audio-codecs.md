# HS9, HS18: MP2, MP3 and DVB's AC-3 in HLS

Found by an independent tester (a model).

**Symptom.** hls.js showed 69 of 750 pictures of a channel with MP2 or MP3 (HS9). AC-3 and E-AC-3 with DVB's descriptors had no `CODECS` and no fMP4, and MP2 was announced as MP3 (HS18).

**Cause.** In Chromium, hls.js appends MPEG audio without timestamps, and sets its offset to the start of each part. A multiplexer puts up to 0.35 s of audio into
one packet, so that offset is wrong by more than a part. The codecs were looked up by stream_type alone, which is 6 for DVB's AC-3, and equal for all layers of MPEG audio.

**Fix.** A script's playlist of MPEG-TS with MPEG audio has no parts: 750 of 750 pictures. The descriptors give the codec, and the origin reads the layer from a frame.
A variant with MP2 has no `CODECS`. The value `mp4a.6B`, which covers every layer, was tried first, and hls.js rejected the playlist with `manifestIncompatibleCodecsError`.

**Cost.** hls.js plays those channels three segments behind.

**Test.** `test_mpeg_audio_has_no_parts_for_scripts_and_no_wrong_codec` in `tests/node/output/hls/test_renditions.py`, and `tests/node/ingest/test_media_description.py`.
