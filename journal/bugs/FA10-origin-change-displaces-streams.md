# FA10: a change of origin gives a full trunk to refused viewers

Found by an independent tester (a model).

**Symptom.** After SIGTERM, a crash or a stall of an origin, 3 of 5 streams ended, and three refused channels were served. `drain` said that the other origin lacks capacity.

**Cause.** A move deleted the trees, and the new ones were admitted by audience.

**Fix.** Admitted pairs take their capacity back from waiting ones, also within the trial of a move. On nearly full trunks a channel keeps its site tree. See [the design](../admission-order.md).

**Cost.** None without a nearly full trunk. A kept tree can be dearer than a new one, until full plans improve it.

**Test.** In `tests/planning/test_admission_order.py`: `test_change_of_origin_keeps_the_admitted_pairs`.
