# RE1, RE4: requests without a valid token starved valid viewers

**Finder.** An independent tester (a model), in the fix of U11 and LM8, before its release.

**Symptom.** With 250 preflights or expired tokens a second from one address, a quarter of that address's valid joins had no answer in 8 s.
From 2,500 addresses, the same rate blocked every new viewer after 17 s.

**Cause.** The budget allowed 167 unauthenticated HTTPS connections a second, although the workers were idle. Above it, addresses waited in order without a bound.

**Fix.** The [rate follows the workers](../connection-floods.md#two-first-choices-failed), and each viewer also pays for one connection without a token.
New connections overtake the overdue ones of all addresses.

**Cost.** Handshakes without a token can take three quarters of the worker processes' spare time.

**Test.** The tests marked RE1 and RE4 in `tests/runtime/test_connection_floods.py`.
