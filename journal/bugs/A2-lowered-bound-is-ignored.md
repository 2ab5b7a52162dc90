# A2: a lowered delay bound is ignored

Found by an independent tester (a model).

**Symptom.** After `apply` lowered `delay_bound_ms`, refused pairs were still served, with every frame late.

**Cause.** A refusal ended a subscription only during the topology change. The stream then repaired itself, as in
[A1](A1-refused-pair-is-served-late.md).

**Fix.** That of A1. Viewers get `end` with `delay` in the epoch of the change.

**Cost.** None.

**Test.** `tests/node/forwarding/test_revocation.py::test_topology_change_that_makes_a_path_late_ends_its_streams`
