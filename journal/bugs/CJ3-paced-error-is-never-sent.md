# CJ3: a rejected publisher got no answer during a flood

- **Found by** an independent tester (a model), on real processes. The fix of [CD5](CD5-many-connections-bypass-the-pacer.md) made it more frequent.
- **Symptom.** Beside 6,000 connections that polled `/metrics`, a publisher with a wrong token was disconnected after 1 s without a 401.
- **Cause.** A connection with an unread body is aborted 1 s after its error. That time began before the answer's wait of up to 4 s.
- **Fix.** It begins after that wait.
- **Test.** `test_paced_error_reaches_a_client_whose_body_is_incomplete` in `tests/runtime/test_request_floods.py`.
