# M4: an event's branches were billed to other channels

**Found by** an independent tester (a model). `bill --by channel` charged a 200 kbit/s channel for 4 Mbit/s.

**Cause.** Shares followed only the pairs with viewers.

**Fix.** They include the pairs of active events.

**Cost.** None.

**Tests.** tests/planning/test_applied_changes.py, tests/end_to_end/test_bill_of_event_channel.py.
