# XG4: an audio-only rendition ran ahead of its video (fixed)

**Found by:** an independent tester (a model).

**Symptom:** After a change of origin, an audio-only rendition cut up to 7 segments of 0.3 to 0.6 s. Segments of one number were then up to 10 s apart,
and the offset fell by only 0.25 s for each segment. Commit db3bbe34 caused it.

**Cause:** Audio that reaches a boundary before its video estimates it, by repeating the latest duration. If the audio became active first, that duration
was the short interval until the video's join. The audio repeated it until the video's next boundary.

**Fix:** The estimate uses at least the target duration. Audio that is late cuts as soon as the video has, but an early cut can be made up only by
longer segments. Ignoring only the interval of a join was rejected: a scene cut or the end of a split GOP gives a short segment too.

**Cost:** If the audio arrives before its video, and the video's segments are shorter than the target, the audio's boundaries are late by up to that lead.

**Test:** `test_audio_only_rendition_stays_aligned_with_video_that_joins_later` in `tests/node/output/hls/test_renditions.py`. Its 8 cases failed before, with offsets of up to 10 s.
