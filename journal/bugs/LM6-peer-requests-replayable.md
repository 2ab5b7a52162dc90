# LM6: requests between nodes were readable and replayable

**Finder.** An independent tester (a model).

**Symptom.** Five replays of one recorded `RedirectNotice` made a healthy edge report itself unreachable.

**Cause.** Probes and management connections used no TLS, and their proofs covered no nonce of the server.

**Fix.** They are [encrypted under the link secret](../peer-encryption.md), and each request with an effect answers a challenge first.

**Cost.** Link protocol 4. Notices, reservations, session queries and the start of a standby connection take one more round trip.

**Test.** `tests/node/test_peer_replays.py`.
