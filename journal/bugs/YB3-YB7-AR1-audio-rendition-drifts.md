# YB3, YB7 (fixed) and AR1 (open): an audio-only rendition leaves the video's numbers

**Found by:** an independent tester (a model), with real processes.

**Symptom:** With GOPs of 0.8 or 2.4 s, or audio with `-pat_period 0.5`, the audio's numbers drifted ahead by up to 5 s a minute (YB7). They also did if it declared a shorter `keyframe_interval_s`,
and the video then got gap segments at a reconnection (YB3).

**Cause:** The audio followed the video's boundaries, but its own limit of duration came first. Its packets last 0.35 s, so beside segments of 2.4 s the limit of 2.49 s always cut it early, and no later segment could be longer.
A cut without a keyframe lowered the limit further. The limit also came from the audio's own declaration.

**Fix:** Beside video, audio begins a segment at its first keyframe at or after the video's boundary, and never earlier. All renditions take the target duration from the longest declaration, as RFC 8216 requires.
Until the video joins, a program's audio no longer takes its declaration for the distance of its own keyframes, which gave its first segments 0.35 to 0.7 s each.
In the tester's script, the offset after a minute is at most 0.6 s, and does not grow.

| rejected option | reason |
| --- | --- |
| keep the limit, and cut between keyframes | Segments of 2.4 s on average cannot be made of packets of 0.34 s within 2.49 s. Most segments could also lack a keyframe, at which a cold edge starts. |
| a longer target duration for the audio | Variant streams must have the same. |

**Cost:** An audio segment can exceed the limit by up to the distance of its keyframes. It is then listed with the limit.

**Test:** `test_audio_only_rendition_does_not_drift_from_the_video` in `tests/node/output/hls/test_renditions.py`.

## AR1: a gap at a reconnection

The next timeline begins above the highest number of any rendition, so one that had not reached that number lists a gap. Audio used to cut up to half a packet early, so that this happened even if both ended together. That is fixed.
It remains if the audio really passes a boundary that the video never reaches. Two remedies were compared on paper:

| option | why not |
| --- | --- |
| audio waits for the video's boundary instead of estimating it | Its segments are then late by the video encoder's delay, often over 1 s, for the whole stream. |
| the video keeps its next number, and the audio waits for it | The audio gets a segment of two target durations, and one number has different discontinuity numbers in the two playlists. |

**Test:** `test_video_has_no_gap_after_a_reconnection_beside_audio`, whose second case is expected to fail.
