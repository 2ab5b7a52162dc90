# S8: a restarted process accepted a revoked token

**Finder.** An independent tester (a model).

**Symptom.** Until its first epoch, `/v1/status` answered a revoked admin token. This is part of K12.

**Cause.** `Authorizer` treated "no epoch" like "no rotation", and used config.json. A planner's own disk is no better, because it
may be old.

**Fix.** Without a current epoch every token gets 503. On `/v1/status` the body still has the documented initial fields, which
tell no more than `/readyz`.

**Cost.** The status of a starting process is 503 instead of 200.

**Test.** `tests/end_to_end/test_credential_recovery.py`, `test_process_without_an_epoch_neither_accepts_nor_rejects_a_token`.
