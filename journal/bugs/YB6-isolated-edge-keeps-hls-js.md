# YB6: an isolated edge keeps hls.js from its second edge

Found by an independent tester (a model).

**Symptom.** An edge was cut off from the overlay, but not from its viewers. hls.js froze for 20 s, although its second edge worked.

**Cause.** A blocking reload got 503, which hls.js retries at the same edge. The retry does not block, and got the last playlist for 15 s.

**Fix.** Once the channel is `unreachable`, the edge probes up to four other edges of its site. If all are silent, a script's playlists get 409, at which hls.js changes its edge at once. The freeze is now 2.2 s.
An error at every loss of the channel was rejected. In an outage of the whole site, the player would fail at both edges instead of waiting.

**Cost.** Up to four probes a second from an edge that has lost a channel with such a session, and up to 0.25 s for their answers.
If the only other edge's machine is gone, an outage of over 1.7 s now stops hls.js. An edge that loses a channel but reaches its site still holds the player for 15 s.

**Test.** `test_edge_sends_a_script_to_its_second_edge_only_if_it_is_cut_off_from_its_site` in `tests/virtual_time/test_hls.py`.
