# W2: an origin's new address made its trunks count as lost

**Found by** an independent tester (a model).

**Symptom.** Between an `apply` that changed an origin's `address` and its restart, its trunks were lost.

**Cause.** The periodic trunk check probed the new address, where nothing listened yet, and the origin still answered pings.

**Fix.** A failed check of such a node counts only after it has disconnected or answered at the new address. A child's suspicion still counts.

**Cost.** Until that restart, the cut of an idle trunk to a site with no other node goes unnoticed.

**Test.** `test_node_with_a_new_address_*` in tests/controller/test_failure_detector.py.
