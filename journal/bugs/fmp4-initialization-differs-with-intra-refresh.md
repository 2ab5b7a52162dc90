# With intra refresh, the fMP4 initialization section differs between edges (fixed)

**Found by:** an independent tester (a model), as a lead.

**Symptom:** Only an edge that had the stream's first keyframe wrote the `pasp` box and the colour description. The others lost the aspect ratio.

**Cause:** libavformat learns both by decoding a picture, and the probe had `skip_frame=nokey`. The later keyframes of intra refresh are P pictures with a recovery point, which that option skips.

**Fix:** The probe has no such option.

**Cost:** With intra refresh at 1080p, the probe takes 14 to 19 ms instead of 2 ms, once for each set of parameters at an edge. Other streams take 11 to 13 ms, as before.

**Test:** `test_initialization_section_is_the_same_from_every_keyframe_of_intra_refresh` in `tests/node/output/hls/test_renditions.py`.
