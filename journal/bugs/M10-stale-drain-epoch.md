# M10: a returning leader called a used trunk safe

**Found by** an independent tester (a model). It took two changes of leader and a second drain of the same target.

**Cause.** Each replica cached the epoch that nodes had to confirm, and kept the first drain's.

**Fix.** That epoch comes from the planning engine, which each leadership starts from the saved plan.

**Cost.** A poll waits for the current planning step.

**Tests.** tests/end_to_end/test_drain_after_leader_returns.py.
