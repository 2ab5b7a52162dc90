# FA11: a cut of 1 s gives a full trunk to refused viewers

Found by an independent tester (a model).

**Symptom.** At the heal, 3 of 5 open streams ended.

**Cause.** The first epoch that refused a pair forgot that it had been served.

**Fix.** A pair stays admitted for 2 s without a route. Meanwhile waiting pairs get only what was free before the fault, so that the trunks before the cut stay available too. See [the design](../admission-order.md).

**Cost.** On a nearly full resource, capacity that a fault frees is given out 2 s later.

**Test.** In `tests/planning/test_admission_order.py`: `test_heal_serves_the_interrupted_pairs_while_their_streams_are_open`.
