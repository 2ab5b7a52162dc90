# HC1: a cold edge lists segments that never arrive (open)

**Found by:** an independent tester (a model), as a lead: listed segments got 404 at cold edges during the drain of an origin.

**Probable cause:** An edge lists a history's segments from its outline, before their media. An origin discards its history when it stops being active, and the edge asks only its present parent for the rest.
After three target durations the segments become gaps.

**Attempt:** Twelve cold sessions, 0.3 s apart during a drain on a fast trunk, got no 404. The transfer must probably be slow, or the switchover fall inside it. No fix was built.
Listing only what has arrived would delay every cold start. The former origin would have to keep its history, and its tree, until the transfer ends.

**Test:** The expected failure `test_segments_that_a_cold_edge_has_listed_survive_the_loss_of_their_history` in `tests/node/output/hls/test_segments.py` shows the edge's part.
