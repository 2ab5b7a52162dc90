# YC3: the upgrade lost the rate of a term that a commitment covered

- **Found by** an independent tester (a model).
- **Symptom.** 9b0c0df9 stored a lease of 100 Mbit/s with a running term and a commitment of 100. After the upgrade, the trunk's removal lowered its bill to 0.
- **Cause.** That release stores no ordered rate. It was derived as 0 for every lease within its commitment, whatever its term.
- **Fix.** A stored lease with a term counts as ordered, as it did in that release.
- **Cost.** If the commitment was raised above the term's rate before the upgrade, the term binds that higher rate.
- **Test.** `test_term_without_saved_state_keeps_a_rate_that_the_commitment_covers`.
