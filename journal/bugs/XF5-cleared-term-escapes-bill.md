# XF5: clearing a tariff dropped its running term from the bill

**Finder.** An independent tester (a model).

**Symptom.** An `apply` cleared `min_term_s` of a trunk without sizes. Its lease, with a year of term left, left the bill and the preview's `before` at once. A `min_term_s` of 1 kept it.

**Cause.** A new planner state adopted only the leases of trunks that have sizes or a term in the new topology, and kept no leases at all if no trunk had a tariff.

**Fix.** A lease with a term's end is adopted whatever the tariff is. Without one it is billed like a commitment: it limits no reservation, never rises, and ends with its term.
Keeping a small `min_term_s` in the topology, as is done for a removed trunk, was rejected: every later rise would start a term, and `export` would differ from the applied files.

**Cost.** If no other trunk has a tariff, routing does not know that the rest of the term is prepaid.

**Test.** `test_running_term_stays_billed_after_its_tariff_is_removed` and `test_term_of_a_removed_tariff_limits_no_reservation` in `tests/planning/test_leases.py`.
