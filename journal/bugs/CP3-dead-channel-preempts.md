# CP3: a channel whose origin is lost preempts streams

Found by an independent tester (a model).

**Symptom.** A request that got `unreachable` ended a stream of a lower priority.

**Cause.** A lost origin counts as usable for 60 s, so that its trees stay reserved.

**Fix.** Its channels count as having no publisher. See [the design](../admission-order.md).

**Cost.** None.

**Test.** In `tests/planning/test_admission_order.py`: `test_channel_preempts_only_once_it_can_be_served`.
