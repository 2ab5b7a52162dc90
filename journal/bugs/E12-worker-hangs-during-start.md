# E12: a worker that hung during its start blocked all new requests

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** For 10 s, every new connection to the edge got no answer.
- **Cause.** A worker has 10 s until its first report, because a busy host prolongs its imports, and it gets the new connections meanwhile.
- **Fix.** A starting worker whose scheduler times stay the same for 1.3 s is silent, like any other. Link workers share the rule.
- **Cost.** One read of `/proc` for each report interval of a start.
- **Test.** `test_worker_that_hangs_during_its_start_is_replaced` in `tests/node/workers/test_pool.py`.
