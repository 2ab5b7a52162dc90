# W4: a new cluster adopted the credentials of an earlier one

**Found by** an independent tester (a model), on real processes. It was a regression of S7's second fix, and in no release.

**Symptom.** The files of a new `init` were copied over those of a cluster that had rotated its admin token. Planners and nodes of the new
cluster accepted the old cluster's token, and answered their own with 401.

**Cause.** The copy left `processes/NAME/credentials.json`, which named no cluster, and a rotation outranks a token of `init`.

**Fix.** The file has the `cluster_id`, and a planner ignores that of another cluster.

**Test.** `test_new_cluster_ignores_*` in tests/end_to_end/test_credential_recovery.py.
