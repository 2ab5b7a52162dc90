# YB6: an isolated edge keeps hls.js from its second edge

Found by an independent tester (a model).

**Symptom.** An edge was cut off from the overlay, but not from its viewers. hls.js froze for 20 s, although its second edge worked.

**Cause.** A blocking reload got 503, which hls.js retries at the same edge. The retry does not block, and got the last playlist for 15 s.

**Attempt, reverted.** In 5545cdd7, an edge with an `unreachable` channel probed up to four other edges of its site. If all were silent, a script's playlists got 409, at which hls.js changes its edge at once. The freeze was 2.2 s.
It stopped players that had survived before ([YD2](YD2-isolation-status-stops-hls-js.md)), so the bug is open.

**Test.** `test_isolated_edge_does_not_keep_a_script_from_its_second_edge` in `tests/virtual_time/test_hls.py`, expected to fail.
