# AD6: `export` dropped the past viewers of replaced edges

**Finder.** An independent tester (a model).

**Symptom.** After `apply` had given a metro's edges new names, a peak of 9 viewers was exported with 1, and `order` committed nothing into that metro.

**Cause.** A peak was filtered by today's topology.

**Fix.** Each removed edge's viewers go to the edge of its site with the fewest pairs. Writing the removed edges into the peak's scenario was rejected, because the order would then count on their egress.
A removed channel, or a site without edges, should not be ordered for, so those pairs are still omitted. They are listed in `omitted.csv`, and `export` says so.

**Test.** `test_export_moves_the_viewers_of_removed_edges_and_lists_those_that_it_omits` in `tests/controller/test_usage_history.py`.
