# Q5: a stall of both encoders caused a failover

Found by an independent tester (a model), as a lead. The encoders at both origins stalled 30 ms apart, for 0.65 to 3 s. The viewers of all 8 channels got a gap marker or `end`.

**Cause.** Both origins reported a silence after the same timeout. If the active one's report came first, the planner moved the channel to a silent origin.

**Fix.** The inactive origin reports 40 ms earlier, and the active one 60 ms later. The same run then had no gap marker or `end`.

**Cost.** The failover after an encoder stops takes 60 ms longer. An encoder that stalls over 0.1 s after the active one still gets the channel.

**Test.** `tests/node/ingest/test_origin_readiness.py::test_stall_of_both_encoders_is_reported_first_by_the_inactive_origin`.
