# YD1: a cold edge waits for the open segment although a keyframe has arrived

Found by an independent tester (a model). A regression of 0e302e5a, which lets a cold edge join inside a GOP.

**Symptom.** With GOPs of 10 s at 2.2 Mbit/s and a trunk of 2.8 to 4 Mbit/s, `index.m3u8` took 7.1 to 10.5 s and the playlist had one or two segments. Before, it took 1.1 to 4.9 s.

**Cause.** The outline of such a join carries the open segment's media at the lowest priority. The edge held live keyframes until that outline came or timed out, and then had no history.

**Fix.** A frame that can start a window replaces the waiting frames, and the edge requests the history before it, whose outline is small. The former outline is recognized by its last sequence number and ignored.
Until that frame the outline has no shorter timeout than the longest GOP, because nothing could be served without it. The answer now takes 1.0 to 4.8 s, at most 0.5 s after the next keyframe, and lists four segments.

**Cost.** In that case the history travels twice, at the lowest priority and within the reservation.

**Test.** `test_cold_edge_behind_a_narrow_trunk_starts_a_script_by_the_next_keyframe` in `tests/virtual_time/test_hls.py`.
