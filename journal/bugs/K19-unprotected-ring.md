# K19, R7: one edge's failure in a ring ended streams without planners

**Found by** an independent tester (a model).

**How it showed.** In a ring of one-edge sites with two feeds, a killed edge ended streams that had a path from the other side.

**Cause.** A node has one backup parent, but the right direction around the ring depends on which edge fails.

**Fix.** Each such failure gets a bypass, as in `R2-cut-with-long-trunks.md`. No stream ended in 300 simulated failures in random rings.

**Cost.** Spare for the pairs that were unprotected. Curlew has none.

**Test.** `test_failure_in_a_ring_of_single_edges_ends_no_stream_without_a_planner` and `tests/planning/test_bypasses.py`.
