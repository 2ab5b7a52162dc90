# A new HLS session waits after a change of origin

Found by an independent tester (a model).

**Symptom.** After a drain of the origin, `index.m3u8` at a warm edge took up to 6 s.

**Cause.** A new session needed three segments of the new origin.

**Fix.** Until those exist, it starts with the former origin's playlist, if that ended within two target durations, and changes like a running session.
Five answers in the 6.5 s after a drain took at most 0.08 s, and all ten browsers that started then played.

**Cost.** Such a session of whole segments is up to three segments further behind. A cold edge still waits, because the new origin has no history.

**Test.** `test_warm_edge_starts_sessions_throughout_a_change_of_origin` in `tests/node/output/hls/test_segments.py`.
