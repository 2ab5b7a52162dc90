# CC5: `apply` ignored a cleared `http_url`

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** A URL that moved to another node was saved twice, and `apply` rejected the cluster's own export.
- **Cause.** An empty cell always kept the present URL, because a local cluster assigns addresses and URLs that its scenario lacks.
- **Fix.** Only a row without an `address` keeps its URL, and only if no other node has it.
- **Cost.** A row with an `address` must repeat its `http_url`, as `export` does.
- **Test.** `test_merge_clears_or_moves_an_http_url` in `tests/controller/test_admin.py`.
