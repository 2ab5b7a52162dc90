# K40: a run that the nodes saturated was invalid, not failed

**Found by** an independent reading (by a model) of the checker.

**Symptom.** A storm of retries, or a changed payload on a busy machine, gave the advice to use more cores.

**Cause.** Any overload decided the verdict.

**Fix.** The run fails if the nodes' CPU time in the worst window, relative to the median window, is over 1.5 times that ratio of the delivered
frames. Competing load lowers the first ratio, and more viewers raise both. A violation that no lack of CPU time explains always fails.

**Remains.** A storm that lasts for over half of a run is still `invalid`. Neither verdict passes. The emulator has no packet loss or pacing.

**Tests.** `test_run_fails_if_the_nodes_own_work_saturates_the_machine` and the two after it.
