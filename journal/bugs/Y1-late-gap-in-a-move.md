# Y1: a move after a short outage gave a late gap

Found by the outage schedules 100647 and 101019, as a regression from commits 00ca3c2 and fd74558. The gap came 2.3 and 2.4 s after the fault.

**Cause.** A hole that opened during a move was exempt from the outage's deadline, and so waited for 1.5 s. Here the outage's backlog had caused the hole, and no link had the tokens to fill it.

**Fix.** A move extends the outage's deadline only to 0.5 s after the last frame before the hole, which covers reordering.

**Limit.** By these timeouts, a move that really loses frames over 1.5 s after an outage began can still give a gap just after 2 s. None of the schedules 100000 to 101999 has a late gap.

**Test.** `test_emptied_buckets.py::test_move_after_a_short_outage_without_granted_rate_causes_no_late_gap`.
