# T1: a repeated event lost its confirmed edges

**Found by** an independent tester (a model). `event add` was repeated as a check while one viewer held the trunk. The viewer left, but the
event began without a reservation, and its viewers were refused.

**Cause.** The fix of D8 saves only the edges that fit now, and that replaced the confirmed event.

**Fix.** An event with the same name and channel, and within the confirmed period, keeps its confirmed edges. `add` still lists the refusals.

**Cost.** None.

**Test.** tests/end_to_end/test_confirmed_changes.py::test_repeated_event_keeps_its_confirmed_edges.
