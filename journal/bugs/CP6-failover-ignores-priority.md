# CP6: a failover after a cut ignores priority

Found by an independent tester (a model).

**Symptom.** A channel of priority 1 stayed unreachable, although only priority 0 filled the trunk of its backup origin.

**Cause.** The trial of the successor had no preemption.

**Fix.** If neither free capacity nor preemption on the present routes serves the channel, the trial is repeated with preemption. A rejected trial restores its victims. See [the design](../admission-order.md).

**Cost.** Up to two more trials in such a repair.

**Test.** In `tests/planning/test_admission_order.py`: `test_failover_after_a_cut_preempts_a_lower_priority`.
