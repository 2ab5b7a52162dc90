# YB2 and YB8: Chromium's player fails beside a gap, and after a stall (fixed)

**Found by:** an independent tester (a model), with real processes. The causes were read in Chromium's `hls_rendition_impl.cc` and `segment_stream.cc`, and the fixes confirmed with Chromium 156.

## YB2: a new session beside a gap

**Symptom:** New sessions failed while a gap was among the last three segments, after a short partition or a publisher's replacement.

**Cause:** The player queues the last three segments, and has taken two with media by the time of `play()`. If its queue is then empty, it fails. So a gap can be the third of them, but not the first or second.

**Fix:** The first playlist ends one segment after the latest two consecutive ones with media. If there are none, `index.m3u8` waits for them. A program always waits, because its renditions can have different gaps, and ffmpeg needs them to start alike.
In the tester's script, all 5 sessions play after a partition, and all 5 after a replacement.

**Cost:** Only Chromium's player waits, for up to three segments. It and ffmpeg start further behind beside a gap.

**Test:** `test_chromium_starts_only_with_two_segments_that_are_no_gaps` in `tests/node/output/hls/test_segments.py`.

## YB8: a stall inside a GOP

**Symptom:** A running player failed after a publisher's stall of 9 s with a backlog, and after a pause of 12 s, although no picture was lost.

| case | cause | fix, only in the playlists of ffmpeg and Chromium's player |
| --- | --- | --- |
| backlog | Four segments were new at one reload. The player keeps only three, and fails at the hole. | A discontinuity follows a stall of over 1.5 target durations, so the player closes the hole. |
| pause | After 10 s the publisher is absent, so its next picture begins a discontinuity without a keyframe. | The segments from there to the next keyframe are gaps. |

Listing only three segments beyond each session's position was rejected on paper: a player that resumes after a pause would then stay behind.

**Cost:** The player skips the oldest part of a backlog, and the rest of the GOP after a pause. After a jump of the timestamps, it can also skip the audio of a radio channel until the next keyframe.

**Tests:** `test_backlog_that_chromium_may_skip_is_followed_by_a_discontinuity` and `test_discontinuity_inside_a_gop_is_a_gap_for_chromium_until_the_next_keyframe` in the same file.
