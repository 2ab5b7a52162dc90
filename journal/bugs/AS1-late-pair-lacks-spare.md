# AS1: a pair that got freed capacity had no failure spare, and counted as protected

Found by [the random sequences](../admission-order.md), once they compared `unprotected_pair_count` with the plan: 4 of about 120 failed.

**Cause.** Headroom is sized after pairs start or end. A refused pair that a later epoch served was neither, so it had no spare until the next change or full plan.

**Fix.** It counts as a changed pair.

**Cost.** One more sizing in a small network. A large one keeps its budget for sizings.

**Test.** `test_pair_that_gets_freed_capacity_has_failure_spare_or_counts_as_unprotected` in `tests/planning/test_reservation_rules.py`.
