# DC2: an origin kept a publisher whose token was revoked while it was cut off

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** That publisher began after the revocation, and was broadcast indefinitely after the heal. The valid token got 401 meanwhile.
- **Cause.** A check against a stale epoch was final. Only edges had the answer of [L7](L7-isolated-edge-rejects-new-token.md).
- **Fix.** If the origin lacks leader contact within 2 s of a request's start, it checks the token against the rotations that arrive until 2 s after the contact
  returns. An origin that reaches no leader and no target of its links answers an unknown token or channel with 503 `unreachable`.
- **Rejected.** Refusing all publishers without a leader: an encoder must be able to reconnect during a planner outage.
- **Cost.** An epoch does not say when a token was revoked, so a publisher that began earlier in the same isolation ends too.
- **Limit.** As documented, a process accepts a revoked token until it has the epoch. Frames can pass in that time.
- **Test.** `tests/end_to_end/test_rotation_with_isolated_origin.py`.
