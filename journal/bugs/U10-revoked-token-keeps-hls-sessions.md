# U10: a revoked token keeps its HLS sessions

Found by an independent tester (a model).

**Symptom.** A revocation ended no HLS session. An expired URI even opened its session again, if the other edge was silent or this one had restarted.

**Cause.** Nothing in a session named its credential.

**Fix.** The signed part of the URI has the [credential's id](../revocation.md). Each lease checks it, so the second edge and a restarted one do too.
An epoch that revokes it releases the sessions at once.

**Cost.** A session's URIs are 24 characters longer. Those from before the upgrade get 403.

**Test.** `tests/node/output/hls/test_requests.py::test_revocation_ends_a_session_and_the_end_of_an_overlap_does_not`.
