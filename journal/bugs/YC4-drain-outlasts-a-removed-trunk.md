# YC4: the drain of a removed trunk outlasted it

- **Found by** an independent tester (a model).
- **Symptom.** A trunk was drained, removed by `apply` while its term ran, and added again. It was still drained, and its viewers were refused.
- **Cause.** A removed trunk stays in the topology until its term ends, and the drains were pruned by that topology.
- **Fix.** They are pruned by the topology that the operator applied.
- **Cost.** None.
- **Test.** `test_removal_of_a_trunk_with_a_running_term_ends_its_drain`.
