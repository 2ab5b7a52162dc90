# RE1: requests without a token starved valid viewers behind the same proxy

**Finder.** An independent tester (a model), in the fix of U11 and LM8, before its release.

**Symptom.** With 250 preflights or expired tokens a second from one address, a quarter of that address's valid joins had no answer in 8 s.

**Cause.** The budget allowed 167 unauthenticated HTTPS connections a second, although the workers were idle.

**Fix.** The [rate follows the workers](../connection-floods.md#two-first-choices-failed), and each viewer also pays for one connection without a token.

**Cost.** Handshakes without a token can take three quarters of the worker processes' spare time.

**Test.** The two tests marked RE1 in `tests/runtime/test_connection_floods.py`.
