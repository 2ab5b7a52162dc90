# HS15, HS24: long GOPs at a cold edge and in a new channel

Found by an independent tester (a model).

**Symptom.** With four renditions and GOPs of 6 s, ffmpeg got 404 and 503 for listed segments at 4 of 4 cold edges (HS15). A new channel's `index.m3u8` took 18 s (HS24).

**Cause.** The timeouts, and the rate for replays, assumed segments of 2 s. An outline waited behind other histories, and its playlist then had only a placeholder. Every player waited for the three segments that Chromium's needs.

**Fix.** The steps for HS15, each with the earlier ones, in one run each:

| change | players with an HTTP error | players that exit |
| --- | ---: | ---: |
| none | 4 | 4 |
| the [faster history](../hls-cold-start.md#the-rate); no placeholder without parts; a rendition is released after two target durations, or 20 s before its first media; playlists list only what has arrived | 0 | 4 |
| the playlists of a program keep pending segments; the timeout of a history is three target durations; outlines precede other histories | 0 | 1 |
| they also keep them once three newer segments have arrived | 0 | 2 |
| the rate for replays grows with the keyframe interval (two runs) | 0 | 0 |

Listing only what had arrived was a wrong guess for programs. ffmpeg probes 5 s from the earliest rendition, and exits if another one begins a segment later.

A session now starts once the channel has 6 s of media with one complete segment: after 6.0 s instead of 18.0 s. Chromium's own player and GStreamer's still wait for three segments.
Shorter first segments were rejected, because Chromium's player fails at a last segment of under half the target duration.

**Cost.** A player that starts with one segment can stall once. After a switch, a rendition with segments of 6 s counts for 12 s instead of 4 s.

**Test.** `test_cold_edges_serve_the_listed_segments_of_a_program_with_long_gops` in `tests/virtual_time/test_hls.py`; `test_new_channel_starts_after_6_s_with_any_gop` and
`test_playlist_without_parts_has_no_placeholder` in `tests/node/output/hls/test_segments.py`.
