# C12: the limit on curlew-300's bill was raised

- **Found by** an independent reading (by a model) of the changes to the tests since 679ea37.
- **Symptom.** A test allowed 1.86 times the bound instead of 1.53, and no test kept the earlier limit.
- **Cause.** The headroom that keeps the promises of K17 and A8 costs more in a sparsely watched network.
- **Open.** The promises outrank the bill. The earlier limit is a case of `test_builtin_scenario_is_served_protected_and_joinable` in
  `tests/planning/test_first_plan.py`, which is expected to fail.
