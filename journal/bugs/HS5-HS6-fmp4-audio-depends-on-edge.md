# HS5, HS6, HS14: fMP4 depends on when an edge joined

Found by an independent tester (a model).

**Symptom.** If audio began 3 s late, a warm edge never served it (HS5). After AAC changed from stereo to 5.1, it kept the old
initialization section, and nothing decoded (HS6). After a jump of the timestamps inside a GOP, listed parts got 404 (HS14).

**Cause.** The initialization section came from the oldest segment that the edge happened to have, and its name ignored the audio.
That segment also had to begin with a keyframe and to have the same discontinuity number.

**Fix.** The origin reads one audio header in each part. Each segment's stamp has the PID, up to 48 bytes of the header, and a version,
which enters the name. The audio track derives from the stamp alone, and the video track from any keyframe with the same parameter sets.
The first segment of a timeline precedes its first audio frame, so its later parts supply the header.

The first version failed every part of ffmpeg's AAC with 5.1(side), whose layout is only in its first frame (RE2, found by a second tester, a model).
Each fragment's filter now gets the stamped header first, and a header without its layout starts no track.

| rejected option | reason |
| --- | --- |
| the edge hashes each segment's audio | A playlist lists parts before their segment has audio, and a cold edge lists segments before it has their media. |
| one initialization section for each segment | A low-latency player would wait for audio at each segment, and a dropout would remove the track. |
| a whole audio frame in the stamp | 7 kbit/s for AC-3 of 448 kbit/s, on every link. |
| PyAV's `add_mux_stream` | It writes a channel count of 0. |

**Cost.** The origin takes 3.3 µs instead of 2.1 µs for a picture, and a conversion 0.58 ms instead of 0.51 ms for a part of 3 Mbit/s (the median of three alternating runs).
Up to 56 bytes in each segment's stamp, whose format has changed. Late audio, and AAC in a new format, are missing from fMP4
until the next segment. The `dec3` box describes only the independent substream of E-AC-3.

**Test.** In `tests/node/output/hls/test_fmp4.py`: `test_edges_that_join_at_any_time_serve_the_same_bytes` and
`test_parts_after_a_timestamp_jump_inside_a_gop_are_served`.
