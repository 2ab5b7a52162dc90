# K10, A9: feasible pairs are refused in tight networks

Found by the project's own runs.

**Symptom.** A running cluster refuses pairs that a first plan serves.

**Cause.** Mostly a move without capacity for both branches, so that serving the pair would interrupt an admitted one. Some need a
migration that the search misses. One cause was a plain error: an epoch for a blocked viewer skipped the retry of refused pairs
after a departure, until the next one.

**Fix.** Only the last: that retry now follows in the next epoch.

**Still open.** On 45 networks of `benchmarks.tight_networks` from seed 5000, 2.10%, 0.64% and 0.03% of the pairs are refused at
some time. With 679ea37 it is 1.74%, 0.61% and 0.03%.

**Cost.** None measured.

**Test.** `tests/planning/test_reconciliation.py::test_refused_pair_gets_capacity_that_becomes_free_beside_a_blocked_join`, and
`test_running_cluster_serves_every_demand_that_a_first_plan_serves`, which is expected to fail.

## Second attempt

**Causes.**

- The search returned a packing without knowing whether its moves fit beside their old branches.
- It ran only when a further pair became unserved, so a departure that made a migration possible waited for the next full plan.
- An extension's delay price was scaled by the penalty of 1e10. It outweighed the price of a relay without egress, which then blocked its site.
- [T4](T4-delay-margin-refuses-feasible-pair.md) had shortened the queues, which explains the rise since 679ea37.

**Fix.** The planner plays each packing's migration, and takes the best of up to 20. After one that cannot finish, the next leaves rate
free on the resource that blocked it. The search is repeated three times after each change of demand.

Pairs refused at any time, and at the end:

| version, each added to the previous | slack 1.05 | 1.2 | 1.5 |
| --- | ---: | ---: | ---: |
| the fix of T4 | 1.57%, 1.23% | 0.78%, 0.29% | 0.05%, 0.03% |
| play the migrations | 1.35%, 1.00% | 0.25%, 0.19% | 0.02%, 0.02% |
| repeat the search | 1.30%, 0.96% | 0.25%, 0.17% | 0.02%, 0.02% |
| leave rate on the blocking resource | 1.32%, 0.76% | 0.42%, 0.15% | 0.03%, 0.02% |
| **the extension's price** | 1.37%, 0.68% | 0.37%, 0.15% | 0.05%, 0.02% |

**Still open.** In seed 144, an origin with 1.1 Mbit/s of egress sends 1.053 Mbit/s to one site, and a first plan serves both sites through
the other. That move needs 2.106 Mbit/s, so no planner can make it without interrupting the admitted viewer. I did not classify the
benchmark's remainder, and did not repeat the runs of A9.

**Cost.** More searches while pairs are refused, each within the same budget of steps.

**Tests.** Seed 344 of the test above, and `tests/planning/test_tight_networks.py::test_running_cluster_with_half_as_much_slack_as_load_never_refuses`.
