# DH2: a heal ends a publisher that began before the revocation (open)

- **Found by** a model's review of DC2's fix, of which it is a regression.
- **Symptom.** A publisher connects to an isolated origin, and its token is revoked afterwards. It ends with 401 at the heal.
- **Cause.** `rotate_credential` drops expired credentials, so the epoch does not say when the token ended.
- **Not attempted.** Keep expired credentials in the epoch. `is_token_revoked` already compares their expiry with the request's time.
  A node whose clock is behind would then accept a revoked token for that long, so the epoch would need a separate list. DC2 was the worse bug, and its fix stays.
- **Test.** The one that is expected to fail in `tests/end_to_end/test_rotation_with_isolated_origin.py`.
