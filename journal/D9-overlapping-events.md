# D9: two events were confirmed on capacity for one

**Found by** an independent tester (a model). At the start, one event's viewers got 503.

**Cause.** The estimate activated only the new event.

**Fix.** It runs once for each maximal set of events that coincide with the new one, lead times included. Calls are serialized.

Still open (D13): a viewer who joins before the lead time can take the capacity. Holding it from the confirmation would refuse feasible
viewers, possibly for weeks, and taking it back would end admitted ones.

**Cost.** `event add` uses a third process, and up to 16 more estimates.

**Tests.** tests/controller/test_event_estimates.py, tests/end_to_end/test_confirmed_changes.py.
