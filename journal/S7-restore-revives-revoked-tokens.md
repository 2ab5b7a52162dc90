# S7: `restore` revived revoked tokens

**Finder.** An independent tester (a model).

**Symptom.** After a restore the revoked token was valid, and the current one was not. This is part of K12.

**Cause.** Credentials lived only in epochs, and every process took the latest epoch's.

**Fix.** Each rotation has a version, and the later one of each kind wins. `token rotate` writes the result to config.json,
`restore` copies it beside the log, frontends report theirs, and the leader saves the newest again. Nodes keep their newest too,
but do not report them, because a node must not be able to add an admin token. A restore from a stale config.json with no frontend
running has no source for the rotation.

**Cost.** Optional fields in config.json, credentials and the frontend protocol, and the file credentials.json.

**Test.** `tests/end_to_end/test_credential_recovery.py`, `test_revocation_survives_the_restore_of_an_earlier_backup`.
