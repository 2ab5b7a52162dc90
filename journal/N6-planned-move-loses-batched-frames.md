# N6: a planned move lost a batching publisher's frames

**Finder.** An independent tester (a model).

**Symptom.** A move from a 240 ms path to a short one turned up to 7 frames into a gap, with frames sent in batches every 0.21 s.

**Cause.** Probably that of O9: the edge took the publisher's pauses for outages.

**Fix.** None of its own. It has not reproduced since O9's fix.

**Test.** `tests/end_to_end/test_move_with_batching_publisher.py`. It is probabilistic, and the cause is unconfirmed, so it keeps its mark.
