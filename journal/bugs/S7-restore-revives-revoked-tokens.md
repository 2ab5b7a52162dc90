# S7, K12: `restore` revived revoked tokens

**Finder.** An independent tester (a model).

**Symptom.** After a restore the revoked token was valid, and the current one was not. This is part of K12.

**Cause.** Credentials lived only in epochs, and every process took the latest epoch's.

**Fix.** Each rotation has a version, and the later one of each kind wins. `token rotate` writes the result to config.json,
`restore` copies it beside the log, frontends report theirs, and the leader saves the newest again.

**Second fix.** With an old config.json and no running frontend, the token still returned. Each planner now stores its credentials in its
process directory, and election probes carry them, so one file suffices. Nodes return theirs when they connect. A node must not be able to
add an admin token, so its copy has a planner's signature, which the frontend verifies.

If only nodes know of the rotation, the planners accept the old token until one of them connects. Waiting for that would block the restore of a
cluster in which none runs.

**Cost.** Optional fields in config.json, credentials and the frontend protocol, and the files credentials.json. After a rotation, a node's control connection
starts with about 1 kB more in each direction.

**Test.** `tests/end_to_end/test_credential_recovery.py`, `test_revocation_survives_*`; `tests/runtime/test_credential_signatures.py`.
