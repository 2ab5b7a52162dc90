# XG1, XG2, XG3 and XG5: refused, slow and misaligned starts of HLS sessions (open)

**Found by:** an independent tester (a model), with real processes. No fix has been tried. XG3 is listed under U4.

| ID | symptom | cause |
| --- | --- | --- |
| XG1 | An edge had over 150 HLS sessions, and one proxy with 40 streams. When the proxy's packets were dropped, 76 sessions got 503, and 24 new ones were refused for 6 s. With 40 other streams, none did. | `compute_congested_share` leaves out one address only if 32 other streams exist, and HLS sessions are no streams. `_shed_overload` then ends every new HLS session. |
| XG2 | A program had GOPs of 10 s and an audio-only rendition. Of 14 ffmpeg players, 2 exited with status 1, and 4 started without a keyframe. Before `find_start_view`, 8 started without one, and none exited. | `find_start_view` shortens only the video's playlist, because the audio has no dependent segment. |
| XG3 | With GOPs of 10 s, a cold edge held `index.m3u8` for up to 7.9 s. | The latest keyframe has left the replay buffer, so the edge waits for the next. |
| XG5 | With GOPs of 10 s, during a `drain` of the origin, 3 or 4 of 12 first sessions at a cold edge got 503 `unreachable`. Others waited up to 12.9 s. | Not traced. The joins that wait for a keyframe fail together near the switchover. |

**XG1:** Counting HLS sessions among the other streams would not be correct. Their sockets are not sampled, so they would always count as not congested,
and hide real congestion of the edge's network. A fix has to measure them.

**XG2:** The audio's packager would have to know which of the video's segments begin with a keyframe.

**Tests:** XG2 has an expected failure in `tests/node/output/hls/test_renditions.py`, and XG3 in `tests/virtual_time/test_hls.py`. XG1 and XG5 have none.
