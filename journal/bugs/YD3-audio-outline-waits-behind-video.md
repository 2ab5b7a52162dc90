# YD3: a cold edge drops the history of an audio-only rendition

Found by an independent tester (a model).

**Symptom.** With GOPs of 10 s and ten joins within 1 s at a cold edge, ffmpeg failed to open 7 or 8 of 10 programs. The audio's playlist came after 5 to 11 s, with only the newest segment.

**Cause.** Every part of audio begins with a keyframe, and the outline kept 1,880 bytes of each. In virtual time it had about 90 kB, while only its first 48 kB precede other histories on a link. It waited behind the video's media, and timed out after 0.75 s.

| change | failed starts of 10 |
| --- | --- |
| no short timeout for a join inside a segment ([YD1](YD1-cold-edge-waits-for-open-segment.md)) | 7: the outline before the next segment timed out instead |
| **also keep those bytes only at the start of a segment**, where the playlist needs them | 0 in each of four runs, at three phases of the GOP |

**Cost.** None. The history is smaller. An outline that takes over 0.75 s for another reason is still dropped.

**Test.** `test_outline_of_audio_has_media_only_at_the_start_of_each_segment` in `tests/node/output/hls/test_renditions.py`.
