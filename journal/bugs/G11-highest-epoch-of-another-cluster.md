# G11: highest epoch of another cluster

- **Found by** an independent tester (a model).
- **Symptom.** A new cluster on reused machines reported lost epochs and started at epoch 2^30. One run.
- **Cause.** `highest-epoch.json` has no cluster ID.
- **Fix.** The file stores the cluster ID, and a process ignores another cluster's. No release wrote the file.
- **Test.** `test_new_cluster_ignores_the_highest_epoch_of_the_previous_one` in `tests/end_to_end/test_replaced_machines.py`.
