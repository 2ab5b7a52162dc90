# M14: an event counted lost edges as servable

**Found by** an independent tester (a model). 4 Mbit/s were confirmed behind a trunk of 2 Mbit/s.

**Cause.** A plan has no refusal for a lost edge.

**Fix.** The estimate assumes that lost nodes and trunks have returned.

**Cost.** None.

**Tests.** tests/end_to_end/test_event_with_lost_edge.py.
