# A4: planned pairs stay blocked

Found by an independent tester (a model).

**Symptom.** Of 36 simultaneous joins at 85% trunk load, 3 to 7 were refused for 20 to 50 s, and `status` listed none.

**Cause.** That of [A3](A3-stuck-move-refuses-joins.md): unplanned branches held the capacity of planned ones.

**Fix.** That of A3. A pair that does not fit beside the real routes is now a refusal of the plan, which `status` and `explain`
show.

**Cost.** That of A3.

**Test.** `tests/planning/test_reconciliation.py::test_plan_and_nodes_agree_after_random_joins_and_a_failure`

**A second cause.** After that fix, 9 of 32 simulated bursts still had refusals. Simultaneous joins had brought one channel over a trunk
twice, and the search did not merge the branches. The planner now merges them when the search moves nothing. Merging first refused more pairs in tight networks.
`test_simultaneous_joins_that_cross_a_trunk_twice_leave_room_for_every_channel` shows that.
