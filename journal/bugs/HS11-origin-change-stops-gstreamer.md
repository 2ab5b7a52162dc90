# HS11: a change of origin stops GStreamer's player

Found by an independent tester (a model).

**Symptom.** playbin3 of GStreamer 1.22 showed no picture after a drain of the origin.

**Cause.** Its log shows that it matches each playlist with the previous one by URI, then by date within 20 ms, then by number. The numbers jump, and the dates were 0.38 s apart.
It then seeks to the end of the playlist, fails, and stays stopped.

**Fix.** For a player that has fetched the former origin's last segment, the next playlist's first date is the end of that segment. With that alone, the player got one more segment
and stopped: it never matches the first segment of a previous playlist, which was the only one. So the change waits for two segments. It then showed 375 of 375 pictures.
Scripts, ffmpeg, Chromium's player and blocking reloads get the same playlists as before.

A gap segment that covers the hole was rejected, because players without `EXT-X-GAP` would get 404. [Consecutive numbers](../hls-numbering.md) need the predecessor.

**Cost.** Such a player sees the new origin one segment later, and one date once differs from that of other playlists.

**Test.** `test_first_playlist_of_the_next_origin_continues_the_players_dates` in `tests/node/output/hls/test_segments.py`.
