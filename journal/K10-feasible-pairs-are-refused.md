# K10: feasible pairs are refused in tight networks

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
