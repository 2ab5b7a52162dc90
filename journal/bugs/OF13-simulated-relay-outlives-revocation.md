# OF13: `simulate` overloaded a link that a stream had outgrown

Found by an independent tester (a model).

**Symptom.** A link required 10.8 Mbit/s on a trunk of 10, for 0.3 s after a descriptor rose.

**Cause.** The same epoch refused the link's target. A real node then stops receiving the channel, but the simulated one ended only its viewers, and relayed until its child had moved.

**Fix.** A simulated node that loses a channel also ends the subscriptions below it. Their viewers join again.

**Cost.** None.

**Tests.** The last of `tests/bill_model/test_live_planner_rules.py`.
