# PL1: packet loss gives an idle link a measured capacity

- **Found by** an independent tester (a model), with 0.5% loss over the kernel's TCP.
- **Symptom.** Joins were refused, and streams ended, in 3 of 5 runs.
- **Cause.** Inferred: a passing queue was shed without evidence, and both that and each failed probe renewed the measurement.
- **Fix.** [Only the detector writes it](../shortage-evidence.md).
- **Result.** The finder's script passed its one run. It had failed 3 of 5, so that is weak evidence.
- **Cost.** A real limit is measured again after 10 minutes without new evidence.
- **Test.** `test_queue_does_not_renew_a_measured_capacity`. Virtual time has no packet loss.
