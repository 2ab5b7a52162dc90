# CP5: an event's idle edge preempts a stream

Found by an independent tester (a model).

**Symptom.** One viewer of an event's channel also ended a stream in a site where nobody watched it.

**Cause.** A trial freed every full resource, and then served all requested edges of the channel.

**Fix.** A trial serves the watched pairs, then its victims, and only then other pairs. `event add` still confirms edges by preempting for assumed viewers, which is AD1. See [the design](../admission-order.md).

**Cost.** None.

**Test.** In `tests/planning/test_admission_order.py`: `test_idle_edge_of_an_event_preempts_nothing`.
