# AD18: a leader without reports previewed no ended viewer

Found by an independent tester (a model).

**Symptom.** After a restart of all planners, and before the frontends had started, `apply --dry-run` named no viewer.

**Cause.** An unknown demand was taken for an empty one.

**Fix.** While no node of a cluster that has run has reported, `apply`, `event add`, `explain` and `export` get 503. Afterwards a preview counts the edges that it omits in `unreported_edge_count`.
Waiting for all of them was rejected: an edge that has never connected is lost only after 60 s, and would block the `apply` that removes it.

**Cost.** Those commands need a frontend and one node, or the verdict that every edge is lost.

**Tests.** `test_estimate_fails_without_any_report_and_counts_the_missing_ones` in `tests/controller/test_previews.py`.
