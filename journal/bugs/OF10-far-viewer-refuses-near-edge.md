# OF10: one far viewer kept a near edge off their common trunk

Found by an independent tester (a model).

**Symptom.** 5,000 viewers were refused on an empty trunk, because one more watched 90 ms further on.

**Cause.** A new branch was sized only for the queue delay of its farthest edge. If that did not fit, its whole subtree was dropped.

**Fix.** Longer queues follow, up to that of the nearest edge below the branch, and never beyond what the link's other channels allow. The delay bound then decides each edge, as it did if the near viewer came first.

**Cost.** One comparison for each branch, and a few more sizings of a branch that does not fit. A far pair that is served in this way has less of its slack left for growth.

**Tests.** `test_far_viewer_keeps_no_near_one_off_their_trunk` in `tests/planning/test_reservation_rules.py`.
