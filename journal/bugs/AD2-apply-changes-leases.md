# AD2, AD3, AD17: `apply` raised a lease, bound none, or postponed its fall

**Finder.** An independent tester (a model).

**Symptom.** Lowering a commitment from 300 to 200 Mbit/s raised the lease to 1,000 (AD2). An applied term bound no lease (AD3). Any `apply` restarted the 120 s before a fall (AD17).

**Cause.** A plan had only each lease's rate and the end of its term. A new planner rounded that rate up under the new tariff, although it could be a mere commitment, and lost the rest.

**Fix.** `Plan.planner_state` now has the ordered rate apart from the commitment, the term that applied, and the start and peak of the hold time. So a new planner continues exactly,
also under a new leader. Unreleased reservations keep the former lease instead of the next size. For a plan of 9b0c0df9, a lease above its commitment counts as ordered.

**Cost.** One appended field of the planner's state, which needs no new format version. The start or end of a hold time saves that state again.

**Test.** In `tests/planning/test_leases.py`: `test_lower_commitment_*`, `test_other_sizes_*`, `test_applied_term_*`, `test_hold_time_*` and `test_lease_of_a_release_*`.
