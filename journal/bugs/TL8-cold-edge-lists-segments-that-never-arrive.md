# TL8: a cold edge lists segments that never arrive

Found by an independent tester (a model). Partly fixed.

**Symptom.** 3 of 6 first sessions at cold edges waited seconds for a listed segment, and got 404.

**Cause.** In that small cluster the history travelled at 0.4 times the live rate after a first burst, and was abandoned after 6 s. Its segments stayed listed.

**Fix.** A segment without its media leaves the playlist once three newer ones are complete, and becomes a gap when the history is abandoned.

**Open.** If the burst carries the newest segment within 1.5 s, a session starts and may still miss an older one. Waiting for all three would take
3.2 s instead of 1.2 s at every cold edge. The rate of the first section does not predict that of the others.

**Cost.** None.

**Test.** `test_segments_that_a_slow_history_lacks_leave_the_playlist`, and the expected failure after it, in `tests/node/output/hls/test_segments.py`.
