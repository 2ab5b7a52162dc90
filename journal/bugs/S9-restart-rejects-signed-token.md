# S9: a restarting edge answered valid signed tokens with 401

**Finder.** An independent tester (a model).

**Symptom.** Every `follow_channel` raised at an edge's restart.

**Cause.** The fallback of S8 had no signing key.

**Fix.** See S8: the answer is 503 `not_ready`.

**Cost.** None.

**Test.** `tests/end_to_end/test_credential_recovery.py`, `test_process_without_an_epoch_neither_accepts_nor_rejects_a_token`.
