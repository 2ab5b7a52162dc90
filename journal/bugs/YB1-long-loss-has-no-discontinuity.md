# YB1: a long loss has no discontinuity

Found by an independent tester (a model).

**Symptom.** After an edge had been isolated for 12 s, its playlist skipped five segments without a tag, and Chromium's player failed (3 of 3).

**Cause.** A loss of over four segments begins a new window, whose first segment did not count as following a loss. Its count of earlier losses began at 0 again, so the discontinuity sequence number could also fall.

**Fix.** A new window continues that count, and begins with a discontinuity in the playlist for players that stay at one edge. Chromium then showed 150 of 150 pictures.
Listing the whole loss as gaps was rejected: new sessions would start in them. The playlist for other players must agree with other edges, so only its numbers and dates jump.

**Cost.** None.

**Test.** `test_playlist_for_one_edge_has_a_discontinuity_after_a_loss_that_is_longer_than_a_playlist` in `tests/node/output/hls/test_segments.py`.
