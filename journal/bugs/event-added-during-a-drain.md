# An event that was added during a drain lost edges

**Found by** an independent tester (a model), as a lead. The edges behind a drained trunk had no reservation after `undrain`.

**Cause.** `event add` saves only the edges that its estimate serves, and the estimate had the drain.

**Fix.** An edge is omitted only if an estimate without drains refuses it too. The command still names it and exits 1.

**Cost.** A second estimate in that case.

**Test.** tests/end_to_end/test_event_capacity.py.
