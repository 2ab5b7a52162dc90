# Q6: jitter made a constant stream of keyframes count as variable

**Found by** the test suite on a busy machine: `test_restart_on_full_trunks.py` had its fourth join refused on a trunk for five.

**Cause.** The meter assumes that pictures were dropped before an early keyframe, and takes their time from the allowance for jitter. A
stream that flags every frame, as audio or intra-only video does, had no allowance left. Frames that arrived together then counted as one
picture, and the stream reserved 3.5 times its rate.

**Fix.** Only a keyframe above the mean picture size takes that time. A smaller one cannot exceed the declaration by coming early.

**Cost.** None.

**Test.** `test_equal_frames_that_are_all_keyframes_keep_the_declared_descriptor`.
