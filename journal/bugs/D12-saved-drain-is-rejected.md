# D12: a saved drain was answered as rejected

**Found by** an independent tester (a model). The answer was `not_leader`, although the drain was in force. Conversely, an `apply` that lost
a race was logged as unconfirmed.

**Cause.** The handler confirmed its leadership again after saving. The conflict used the exception type of unknown results.

**Fix.** Nothing after the save can fail the request, and a conflict is logged as rejected.

**Cost.** None.

**Tests.** tests/controller/test_drain_safety.py.
