# OF7: the offline commands ignored `backup_origin`

Found by an independent tester (a model).

**Symptom.** `plan`, `simulate` and `order` refused a pair that the cluster served from the backup origin.

**Cause.** The planner changes an origin only for one that has reported a publisher, and nothing reported.

**Fix.** `planning/origins/virtual_origins.py` writes those reports, for the offline commands and for estimates. A first plan moves a channel by the leader's own trial, without a switchover.
In `simulate`, the viewers of a moved channel join its new tree at once. The lower bounds start from the active origins.

**Cost.** A first plan with refusals and backup origins has two more trials.

**Tests.** The two with `backup_origin` in their names, in `tests/bill_model/test_live_planner_rules.py`.
