# S10: overlapping rotations lost the valid token

**Finder.** An independent tester (a model).

**Symptom.** The only valid token was in no file.

**Cause.** Two calls and a read-modify-write of tokens.json ran without a lock. `replace` rewrote config.json in the same way.

**Fix.** Both commands lock the configuration directory, and read the files under that lock.

**Cost.** A rotation waits for a paused one.

**Test.** `tests/end_to_end/test_credential_recovery.py`, `test_concurrent_rotations_leave_valid_tokens_in_the_file`.
