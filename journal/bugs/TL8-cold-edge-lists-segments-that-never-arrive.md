# TL8: a cold edge lists segments that never arrive

Found by an independent tester (a model).

**Symptom.** 3 of 6 first sessions at cold edges waited seconds for a listed segment, and got 404. In another run, 25 of 38 waited 4.6 to 6.4 s for their first answer (U4).

**Cause.** In that small cluster the history travelled at 0.4 times the live rate after a first burst, and was abandoned after 6 s. Its segments stayed listed.
The [rate for replays](../hls-cold-start.md#the-rate) was that of ten median channels.

**First fix.** A segment without its media left the playlist once three newer ones were complete. A session still started with the newest segment, and could miss an older one.
Waiting for all three would have taken 3.2 s instead of 1.2 s.

**Fix.** The history is faster, and arrives from the newest segment backwards. ffmpeg and Chromium's player start when it is complete, and a player that may fetch parts when it lacks one segment.
After 1.5 s, the playlist begins with the segments that have arrived, for every player but Chromium's and GStreamer's. [Programs](HS15-HS24-long-gops-start-slowly.md) keep their pending segments.

**Cost.** A player of whole segments gets its first answer later, but no longer waits for its first segment.

**Test.** `test_first_playlist_of_a_cold_edge_has_only_segments_that_arrive` in `tests/node/output/hls/test_segments.py`, and
`test_ffmpeg_has_all_listed_segments_of_a_cold_edge_within_2_s` in `tests/virtual_time/test_hls.py`.
