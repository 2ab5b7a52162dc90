# O5: `apply` did not reach the named origin

Found by an independent tester (a model). A new `origin` moved the channel to the backup, and exchanging the two did nothing.

**Cause.** Both declared origins ranked alike, and nothing told an exchange from a past failover.

**Fix.** `apply` saves `is_origin_pending` in the assignment. Until the named origin has been active, the backup takes over only after a failure or a drain.

**Tests.** `tests/planning/test_origin_selection.py::test_apply_reaches_the_named_origin_once_it_has_a_publisher`.
