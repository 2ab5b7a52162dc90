# HS12, HS19: the renditions of a program

Found by an independent tester (a model).

**Symptom.** Beside an audio-only rendition, the video had 8 gaps and 7 discontinuities in 22 segments (HS12). After `apply` gave two running channels a `program`, its playlist listed only the first (HS19).

**Cause.** The first rendition to reach a boundary recorded it. Audio can begin a segment anywhere, and the video skipped each number that had no keyframe. A channel looked up its program only at a discontinuity.

**Fix.** Beside video, an audio-only rendition records no boundary. It cuts at the video's, or where the next one is expected, and never skips a number. Video that joins replaces the boundaries ahead of it.
A first version only removed those. The audio was then three numbers ahead, and needed 25 s to align, because its segments cannot be much longer than the target.

Each keyframe compares the channel's program with the plan. A program whose counters are behind those of its new channel restarts them at the wall clock, so that no number falls.

**Cost.** For running sessions, a change of `program` is like a change of origin.

**Test.** `test_audio_only_rendition_follows_the_segments_of_the_video` and `test_running_channels_follow_a_change_of_their_program` in `tests/node/output/hls/test_renditions.py`.
