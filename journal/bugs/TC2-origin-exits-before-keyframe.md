# TC2: a stopping origin exited before the keyframe of its switchover

**Finder.** An independent tester (a model).

**Symptom.** With a GOP of 10 s or more, SIGTERM could give every viewer a gap marker.

**Cause.** The origin exited 10 s after its latest switchover, also while a prepared one only waited for the successor's keyframe.

**Fix.** The successor's requests count as progress, for up to 60 s after the switchover was prepared. The declared GOP is not used, because an encoder may exceed it.

**Cost.** A stop can take 70 s if the successor answers but its encoder sends no keyframe.

**Test.** `test_stopping_origin_waits_for_a_keyframe_that_is_over_20_s_away`.
