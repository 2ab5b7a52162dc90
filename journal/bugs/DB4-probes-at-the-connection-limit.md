# DB4: a node at its connection limit fails `/healthz` and `/metrics`

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Both got 503 `connection_limit` on a new connection, and `status` was healthy.
- **Cause.** Above the limit, a connection gets only a redirect or the refusal.
- **Fix.** [DF4](DF4-connection-limit-is-healthy.md) corrected `status`.
- **Open.** Two promises conflict: every process answers `/healthz` with 200, and connections above the limit get 503. Three tests check the latter with `/healthz` itself.
  An edge could pass these two paths to aiohttp in `StreamProtocol.data_received` and then close, but that weakens the second promise. It was not attempted.
- **Test.** `test_edge_at_its_connection_limit_answers_the_liveness_probe` in `tests/node/viewers/test_edge_limits.py` is expected to fail.
