# OF4: `simulate` never preempted

Found by an independent tester (a model).

**Symptom.** 300,000 viewers of priority 10 waited behind priority 0 for a whole run.

**Cause.** The planner preempted, but the simulated nodes kept the victims, so their capacity was never released.

**Fix.** They end a preempted pair when they adopt its epoch.

**Cost.** None.

**Tests.** `test_simulated_request_preempts_a_lower_priority` in `tests/bill_model/test_live_planner_rules.py`.
