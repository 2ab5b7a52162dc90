# CD4: a drain ended every stream if the successor's trunk had 200 ms or more

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** With trunks of 250 ms from the backup origin and no fault, 3 of 3 viewers got `end`, and `drain` exited 0.
- **Cause.** The successor's links existed only from the handover's last epoch, and a new link takes five times its delay until its first grant.
- **Fix.** From the offer on, the plan reserves 200 kbit/s on each link of the successor's trial routes that has 40 ms or more. So those connect before
  the pause, which was then 1.05 s, with no gap and no `end`.
- **Cost.** That rate during a change of origin.
- **Failed.** With the priority of headroom, a trunk above 95% did not get the rate. It now precedes the failure spare of other channels.
- **Limit.** Routes that change after the offer can use other links.
- **Tests.** `tests/end_to_end/test_distant_successor.py`, and `test_long_links_*` in `tests/planning/test_successor_status.py`.
