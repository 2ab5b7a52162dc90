# C12: the limit on curlew-300's bill was raised

- **Found by** an independent reading (by a model) of the changes to the tests since 679ea37.
- **Symptom.** A test allowed 1.86 times the bound instead of 1.53, and no test kept the earlier limit.
- **Cause.** The headroom that keeps the promises of K17 and A8 costs more in a sparsely watched network.
- **Open.** The promises outrank the bill. The earlier limit is a case of `test_builtin_scenario_is_served_protected_and_joinable` in
  `tests/planning/test_first_plan.py`, which is expected to fail.

## With real video

Simulated for 180 s with the traces, a warm-up of 12 s and `hop_margin_ms` 35. Before [DE1](DE1-growth-headroom-outlasts-the-growth.md)'s fix, a live run with its faults cost 1,224.

| version | bill | traffic | burst | protection | join |
| --- | ---: | ---: | ---: | ---: | ---: |
| 679ea37 | 770 | 267 | 191 | 265 | 44 |
| before DE1's fix | 1,157 | 271 | 456 | 314 | 112 |
| after it | 1,133 | 271 | 457 | 310 | 89 |

`burst` includes A8's scene headroom, of which A8 found no smaller size sufficient.

**Failed attempt.** Pricing that headroom in the choice of lanes and trunks saved 0.6% over eight simulations, and cost up to 2.9% more in two.
