# TL7: the second edge refuses a session that returns

Found by an independent tester (a model).

**Symptom.** A session that had been at its second edge during a pause of the first got 403 at a later failover.

**Cause.** An edge remembers each unconfirmed session that expires, and refuses it while the other edge is silent. Nothing confirmed it later.

**Fix.** The [exchange of usage](HS3-hls-requests-have-no-budget.md) confirms it. The first version failed the tester's script, because a report
to a paused edge was not repeated.

**Cost.** One connection attempt a second to a failed edge, while its sessions last.

**Test.** `tests/virtual_time/test_hls.py::test_session_fails_over_to_its_second_edge_twice`.
