# G11: highest epoch of another cluster

- **Found by** an independent tester (a model).
- **Symptom.** A new cluster on reused machines reported lost epochs and started at epoch 2^30 (OPS-2). One run.
- **Cause.** `highest-epoch.json` has no cluster ID.
- **Open**, without a test. In one trial, storing the ID corrected it.
