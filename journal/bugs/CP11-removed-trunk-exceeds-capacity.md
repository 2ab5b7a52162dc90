# CP11: a reservation rose above the capacity of a removed trunk

Found by an independent tester (a model).

**Symptom.** The epoch of an `apply` reserved and billed 4.8 Mbit/s on a removed trunk of 2.5.

**Cause.** The links of a removed trunk are on the hop that stands for a missing one, whose capacity was infinite. The raise for a shorter queue delay was granted there.

**Fix.** That hop grants no raise. Routing still sees it as unlimited, because a resource that is always scarce would disable the shortcuts for ample networks.

**Cost.** None.

**Tests.** `test_no_reservation_rises_on_a_trunk_that_apply_removes` in `tests/planning/test_reservation_rules.py`.
