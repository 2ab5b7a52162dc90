# IG11: a PES packet for each NAL unit gives false keyframes

Found by an independent tester (a model).

**Symptom.** With `alignment=nal` before GStreamer's muxer, 459 frames in 15 s were keyframes instead of 7, and no join decoded.

**Cause.** Each PES packet counted as a picture. That muxer sets `random_access_indicator` at every delimiter, and repeats the SPS before each slice of an IDR picture.

**Fix.** The headers of a picture are read across PES packets up to its first slice. A later slice or filler data continues the previous picture.
The segment timer waits up to 0.1 s for that slice, because UDP's chunks end at any PES packet. So it no longer stores an SPS that a chunk has cut, either.
The first idea, to group by timestamp, failed on the muxer's output: its later slices carry the next picture's DTS as their PTS.

**Cost.** Such a stream takes the interpreted pass. That pass took 19 to 27 µs a picture at 4 Mbit/s instead of 15 to 21, in three alternating runs on a busy machine.
The steady pass took 7.7 to 13.3 µs instead of 6.7 to 11.5, with the changes for IG19 and IG21. The whole origin takes about 120.

**Test.** `tests/node/ingest/test_divided_pictures.py`

**fMP4.** The edge's converter took each such PES packet for a picture too. It now joins them by the same rule, which
`test_picture_in_several_pes_packets_is_one_sample` in `tests/node/output/hls/test_fmp4.py` shows.
