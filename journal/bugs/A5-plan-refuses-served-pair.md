# A5: the plan refuses a served pair

Found by an independent tester (a model).

**Symptom.** The plan refused a served pair and reserved for one that could not start, so a feasible third channel was refused.

**Cause.** A join from headroom and a blocked one were both new to the planner, which preferred the more watched.

**Fix.** A refusal of a pair that nodes serve starts the comparison of [A3](A3-stuck-move-refuses-joins.md), which admits served
pairs first.

**Cost.** That of A3.

**Test.** `tests/planning/test_reconciliation.py::test_join_from_headroom_precedes_a_more_watched_one_of_the_same_epoch`
