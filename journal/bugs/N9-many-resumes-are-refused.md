# N9: over 128 different resumes were refused

**Found by** an independent tester (a model).

**How it showed.** 12 of 140 simultaneous resumes of one channel got `capacity` on an idle network.

**Cause.** A request has at most 128 ranges. The node evicted the oldest one, which no viewer asked for again.

**Fix.** At the limit, the two overlapping ranges whose frames expire last become one. Only disjoint ranges are still evicted.

**Cost.** A sort of 129 ranges for each further resume.

**Test.** `tests/end_to_end/test_many_distinct_resumes.py`.
