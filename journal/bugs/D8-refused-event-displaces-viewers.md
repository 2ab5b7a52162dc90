# D8: an event ended admitted viewers

**Found by** an independent tester (a model). After a price change, a branch without a viewer took the trunk from 50 viewers.

**Cause.** The event was saved with its refused edges, and restored routes were admitted by channel, events included.

**Fix.** Only the servable edges are saved. Restored routes of viewers precede those of events.

**Cost.** A second admission pass for a new leader or topology while an event is scheduled.

**Tests.** tests/planning/test_event_priority.py, tests/end_to_end/test_confirmed_changes.py.
