# OF14: the lower bound ignored `--bitrate-factor`, and the checker ignored leases

**Finder.** An independent tester (a model) found the first, and a developer (a model) the second.

**Symptom.** With a factor of 0.3, `simulate` printed a bound of 240 above a bill of 164. `verify` called a leader's bill wrong if it included an unused lease.

**Cause.** The bounds of `simulate` and `run` used the declared bitrates. `check_bills` priced only reservations.

**Fix.** All three bounds use the rates that the streams send. The checker prices each trunk at the larger of its reservations and its lease.

**Test.** `test_lower_bounds_follow_the_bitrate_factor` in `tests/bill_model/test_leased_scenarios.py`, and `test_leaders_bill_includes_the_unused_part_of_each_lease` in `tests/testbed/checker/test_report.py`.
