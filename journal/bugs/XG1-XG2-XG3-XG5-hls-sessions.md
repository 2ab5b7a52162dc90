# XG1, XG2, XG3 and XG5: refused, slow and misaligned starts of HLS sessions (fixed)

**Found by:** an independent tester (a model), with real processes. XG3 was a part of U4.

## XG1: a lost proxy

**Symptom:** An edge had over 150 HLS sessions, and one proxy with 40 streams. When the proxy's packets were dropped, 76 sessions got 503, and 24 new ones were refused for 6 s.

**Cause:** `compute_congested_share` left out one address only if 32 other streams existed, and HLS sessions are no streams.

**Fix:** Each worker also samples 16 connections with a recent request of a session. If the other streams are too few, those count too, as congested while a response waits for the network.
Counting sessions without measuring them would have hidden real congestion. The tester's script now has no error.

**Cost:** 16 system calls for each report of a worker with sessions. A congested edge with one proxy reacts only once over 30% of its HLS connections wait too.

**Test:** `test_hls_sessions_tell_a_lost_proxy_from_a_congested_edge` in `tests/node/output/test_lost_proxy.py`.

## XG2: an audio-only rendition beside split GOPs

**Symptom:** With GOPs of 10 s, 2 of 14 ffmpeg players exited with status 1, and 4 started without a keyframe.

**Cause:** `find_start_view` shortened only the video's playlist. ffmpeg moves a rendition that starts one segment before another.

**Fix:** The stamp of an audio segment lists which of the last four the video has begun without a keyframe. The start view and the origin's history skip those.
A flag for the segment itself would be a guess, because audio can reach a boundary first. All 14 players now start at a keyframe.

**Cost:** Up to 20 bytes in such a stamp. An audio-only session starts as far behind as one of the video.

**Test:** `test_ffmpeg_starts_audio_only_rendition_at_the_same_segment_as_video_with_split_gops` in `tests/node/output/hls/test_renditions.py`, at warm and cold edges.

## XG3: a cold edge inside a long GOP

**Symptom:** With GOPs of 10 s, a cold edge held `index.m3u8` for up to 7.9 s.

**Cause:** The latest keyframe had left the replay buffer, so the edge waited for the next, although the origin's history had it.

**Fix:** Without a buffered keyframe, the edge joins at the live frame, and the history ends there. Its outline then has the media of the open segment, so its timeout is one target duration longer.
On virtual time, ffmpeg has every listed segment within 2 s instead of 6.7 s. In the tester's script for XG5, 11 of 12 first answers took under 2 s, against 3.

**Cost:** The history is up to one segment larger. `stream.ts` has no history, and still waits (V11).

**Test:** `test_cold_edge_starts_a_session_within_2_s_in_the_middle_of_a_gop_of_10_s` in `tests/virtual_time/test_hls.py`.

## XG5: a switchover during the wait for a keyframe

**Symptom:** During a `drain` of the origin, up to 4 of 12 first sessions at a cold edge got 503 `unreachable`.

**Cause:** From 1.65 s after its request, a waiting player was refused at any instant at which the channel was not live, as while the edge changed its parent. That also affected `stream.ts`.

**Fix:** It is refused 1.65 s after the last live data, as a stream would end.

**Cost:** After a real outage, such a player gets its refusal up to 1.65 s later, within the 2 s.

**Test:** `test_switchover_refuses_no_player_that_waits_for_a_keyframe` in `tests/node/core/test_request_starts.py`. A whole cluster on virtual time did not show the bug.
