# H8: the upgrade from 0.1.0 reported every channel as `no_publisher`

**Finder.** An independent tester (a model).

**Symptom.** Between the planners' and the nodes' restarts, `status` was impaired and the alert fired.

**Cause.** An absent `published_channels` decodes like an empty one.

**Fix.** A node's hello says that it reports publishers, and the frontend marks the empty reports of other origins. A first
attempt used `accepts_compressed_site` for that, which 0.1.0 also sets.

**Cost.** Until an origin is upgraded, the loss of all its publishers is not reported.

**Test.** `tests/controller/test_status_evidence.py` and `test_frontend.py`.
