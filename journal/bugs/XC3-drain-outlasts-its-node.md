# XC3: the drain of a retiring node outlasts it

- **Found by** an independent tester (a model).
- **Symptom.** An origin was drained after `apply` had removed it, while it still handed over. Afterwards `undrain` could not name it, and it was still drained when it was added again.
- **Cause.** Only `apply` dropped the drains of removed nodes, but the planner completes that removal later.
- **Fix.** Every epoch drops them, by the same function.
- **Cost.** None.
- **Test.** `test_drain_of_a_retiring_node_ends_with_its_removal`.
