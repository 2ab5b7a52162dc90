# TL2: a program's short jump has no discontinuity

Found by an independent tester (a model).

**Symptom.** When a program's timestamps stepped 5 s ahead, its playlists had gap segments instead of a discontinuity, and dates in the future.

**Cause.** A rendition could rejoin its timeline up to 10 s ahead, whatever time had passed.

**Fix.** It rejoins only if the step exceeds the elapsed time by at most 1 s.

**Cost.** None.

**Test.** `tests/node/output/hls/test_segments.py::test_short_jump_of_a_program_is_a_discontinuity_without_gaps`.
