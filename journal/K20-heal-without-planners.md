# K20: a heal without planners is incomplete

Found by the project's own runs.

**Symptom.** In `benchmarks.heal_bills curlew` with the traces, the median site regained 95.6% of its pairs. A main standby that returned with
its old epoch could join nothing.

**Cause.** The unused rate of departed channels preceded the heal headroom, and filled the senders until the next full plan. The epoch that
replaced a standby closed its trunk links.

**Fix.** Heal headroom precedes that rate. Of nine losses on seeds 1 to 3, eight regain every pair and one 99.7%. A replaced standby's trunk
links keep the headroom for its own joins.

**Failed attempt.** Keeping that headroom on each trunk link into any lost edge needs no state, but held links that a repair requires.

**Cost.** That headroom, while the standby is lost.

**Still open.** Heal headroom fills at most 95% of a resource. A standby with its old epoch gets only its join headroom, and a new leader drops that.

**Tests.** In `tests/planning/test_planner_outage.py`: `test_heal_headroom_precedes_the_unused_rate_of_departed_channels`,
`test_lost_main_standby_joins_after_the_heal_with_its_old_epoch`, and `test_lost_main_standby_regains_every_pair_with_its_old_epoch`, which is
expected to fail.
