# HS8: browsers fail to start a channel with long GOPs

Found by an independent tester (a model).

**Symptom.** With x264's default GOP of 10 s, 5 of 10 browser starts failed with a fatal error.

**Cause.** Such a GOP is split. hls.js looks for a keyframe only within the segment at its start position, and Chromium's player and ffmpeg
start with the third segment from the end.

**Fix.** A session that has fetched no media gets a playlist that starts it at a keyframe. For a script it has `EXT-X-START`. For the other two it ends
two segments after the keyframe's. Those players stay that much further behind, so every playlist is longer by the later segments of a split GOP. Then 0 of 10 failed.

| rejected option | reason |
| --- | --- |
| one segment for each GOP | A history of 30 s for a cold edge, and 90 s in the memory of each edge. A GOP above its declaration would still be split. |
| answer `index.m3u8` when the live position has a keyframe | A wait of up to 8 s, and the player's next request can miss that moment. |

**Cost.** With split GOPs, a player is up to one GOP further behind, and an edge keeps up to 16 s more of the channel.

**Test.** `test_players_start_at_a_keyframe_of_a_split_gop_and_keep_their_segments` in `tests/node/output/hls/test_segments.py`.
