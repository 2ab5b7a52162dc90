# D14: a running stream kept its old delay bound

**Found by** a developer (a model), who read where each column of `apply` is used. It was shown in virtual time only: after the bound
rose to 2 s, a move to a path of 0.85 s ended the stream as stalled.

**Cause.** An edge copied `delay_bound_ms` and `fps` when the channel's first viewer arrived.

**Fix.** Each new directory updates both.

**Cost.** None.

**Test.** tests/node/viewers/test_applied_delay_bound.py.
