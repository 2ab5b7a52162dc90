# YC1: a rise inherited the end of a former, longer term

- **Found by** an independent tester (a model).
- **Symptom.** `apply` cleared `min_term_s` while a lease of 5 Mbit/s had 30 days left. A peak of 8 s then bound 1,000 Mbit/s for those 30 days.
- **Cause.** A trunk had one ordered rate and one end, and a rise kept the later end.
- **Fix.** The saved state has the rate with which the term began, and the end of a later rise's shorter term. The lease falls to that rate after the second end.
- **Remainder.** If the term is shortened twice, rises after both share the later of their ends.
- **Cost.** Two more numbers for each saved lease.
- **Test.** `test_rise_after_a_shortened_term_is_bound_only_for_the_new_term`.
