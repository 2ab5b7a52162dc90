# K9: detours block a planned pair

Found by the project's own runs.

**Symptom.** A shed channel was refused for 19 s in a run on many machines.

**Cause.** Detours count against a link's join limit, and the planner did not know them.

**Fix.** With [A3](A3-stuck-move-refuses-joins.md), a link of a blocked pair also gets the rate of its reported detours. The run
on many machines was not repeated.

**Cost.** That rate, for 0.5 s at a time.

**Test.** `tests/planning/test_reconciliation.py::test_link_of_a_blocked_pair_also_gets_the_rate_of_its_detours`
