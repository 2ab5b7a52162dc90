# YD4: ffmpeg starts audio a GOP before its video

Found by an independent tester (a model). A regression of 0e302e5a and f722860f.

**Symptom.** At a warm edge, ffmpeg failed to open a program with GOPs of 10 s and an audio-only rendition in 5 or 6 of 12 starts just after a segment boundary.

**Cause.** Each playlist chose its own start. For about 0.5 s the video has completed one segment more than the audio, and the two choices are then a GOP apart.

**Fix.** The session keeps the start of its first playlist for 2 s, and its leases carry it as the player's position. Another rendition's playlist ends two segments after that start.
If it lacks the last of them, ffmpeg selects the segment before the start, and moves on by itself. 0 of 12 starts fail.
A rule without state was rejected: each rendition would cross its threshold at another time.

**Cost.** None on the path of media. Only programs with split GOPs get such a position.

**Test.** `test_ffmpeg_starts_audio_beside_video_that_has_completed_one_more_segment` in `tests/virtual_time/test_hls.py`.
