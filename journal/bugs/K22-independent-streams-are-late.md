# K22: independent streams are late at a scene change

- **Found by** the project's own runs.
- **Symptom.** 11 or 12 pairs of curlew had a late frame in each run, and one late keyframe breaks the p99 of a pair that is watched for under 200 s.
- **Cause.** The waits at a scene change add up over 8 to 10 hops.
- **Fix, in part.** The scene headroom of [A8](A8-real-video-exceeds-reservations.md#second-attempt), which also has its cost. No finite headroom covers
  every stream.
- **Test.** `test_scene_change_that_doubles_the_frame_sizes_delays_no_keyframe` in `tests/simulation/test_headroom.py`.
