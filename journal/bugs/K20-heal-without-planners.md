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

**Second fix.** The epoch that replaces a standby also closes the links from its former primary parents, and puts its heal headroom on one that its
old epoch names for other channels. Without a leader, a viewer's join whose primary link is down now also asks the site's other sources. In 18 simulated heals,
the standby regains all 12 channels instead of 2 to 5. Each such source costs a local round trip before a refusal.

**Third fix.** The channels of disconnected edges shared a class with their replays, which request several times as much and so may fill only 95% of a resource.
They now have their own class, up to 99% like the join headroom. A sender at 97% regains all 8 pairs. While an edge is lost, that reserves up to 4% more of a full resource.

**Still open.** The last 1% lets most raises for blocked joins precede a release, and the other links' spare and join headroom come first. The second fix needs
a link from the new parent in the old epoch.

**Tests.** In `tests/planning/test_planner_outage.py`: `test_heal_headroom_precedes_the_unused_rate_of_departed_channels`, the two with
`lost_main_standby` in their names, and `test_site_behind_a_nearly_full_sender_regains_every_pair`, whose fuller case is expected to fail.
