# U11, IN2: a flood of connections made valid ones time out

**Finder.** An independent tester (a model), with `benchmarks.floods`.

**Symptom.** While 14,000 connections sent incomplete headers, 4 to 6 of 8 joins failed.

**Cause.** All new connections waited in one queue, in order.

**Fix.** They [wait by address](../connection-floods.md), and recent ones overtake a standing backlog.

**Cost.** A listener holds up to 16,384 further descriptors. An idle connection without a token can be closed before its timeout.

**Test.** `tests/runtime/test_connection_floods.py`.
