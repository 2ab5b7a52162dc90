# Q2: one publisher's stall multiplied the bill

Found by an independent tester (a model), as a regression from the fix of K23. With 4 channels at 8 sites, a stall of 2 s raised the bill from 35.9 to 89.0.

**Cause.** Every cluster got the least budget for temporary rate on each of 8 links, so the limit of 30% held only from 160 branches on.

**Fix.** Only a cluster below 20 branches gets that.

**Cost.** In a cluster of 20 to 160 branches, an outsized keyframe or a backlog takes longer to arrive.

With the queues of [Q1](Q1-full-link-delays-all-viewers.md), 6 channels at 4 sites cost 20.8. A stall of 2 s raised that to 33.8 for about 1 s, and batches
every 0.5 s to at most 24.2.

**Test.** `tests/planning/test_temporary_rates.py::test_requests_of_many_links_share_the_budget`.
