# D9: two events were confirmed on capacity for one

**Found by** an independent tester (a model). At the start, one event's viewers got 503.

**Cause.** The estimate activated only the new event.

**Fix.** It runs once for each maximal set of events that coincide with the new one, lead times included. Calls are serialized.

Joins before the lead time are [D13](D13-joins-take-event-capacity.md).

**Cost.** `event add` uses a third process, and up to 16 more estimates.

**Tests.** tests/controller/test_event_estimates.py, tests/end_to_end/test_confirmed_changes.py.
