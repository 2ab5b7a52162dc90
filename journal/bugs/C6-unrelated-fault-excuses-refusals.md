# C6, K38: without planners, any fault excused refusals and ends

**Found by** an independent reading (by a model) of the checker.

**Symptom.** A cut between two other sites excused a refused join, and voided the duty to repair one edge.

**Cause.** Both checkers counted every fault since the last epoch.

**Fix.** A fault excuses a refusal only if it is on the path of the join, or if a repair after it occupies a link that the join can need.
The subscription logs show that. It voids the duty to repair only if it is on a reserved path to the edge.

**Remains.** The project's checker accepts the one write that a pause interrupts (K29), which no process can prevent. The independent check reports it.

**Tests.** `test_without_planner_majority_fault_excuses_refusal_only_if_its_repair_took_headroom`, and the last two in `tests/testbed/test_independent_check.py`.
