# S13: the credential limit blocked revocation

**Finder.** An independent tester (a model).

**Symptom.** With 32 valid credentials, `--overlap-s 0` failed.

**Cause.** The command's first call was a rotation with the longest overlap.

**Fix.** The first call only stages the credential, and the limit applies to the requested result. It also no longer gives the
stored token an expiry if the command is interrupted.

**Cost.** `token rotate` needs planners of this release.

**Test.** `tests/end_to_end/test_credential_recovery.py`, `test_revocation_works_at_the_credential_limit`.
