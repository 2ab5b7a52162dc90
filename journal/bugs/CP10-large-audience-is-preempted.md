# CP10: audiences above 65,535 are equal

Found by an independent tester (a model).

**Symptom.** A channel with 1,000,000 viewers at one edge was preempted before one with 70,000.

**Cause.** The table of viewer counts has 16 bits.

**Fix.** A dictionary holds the excess of the few larger pairs, for the order of admission and preemption. A table of 32 bits would take 720 MB more at ten times curlew's size. See [the design](../admission-order.md).

**Cost.** None.

**Test.** In `tests/planning/test_admission_order.py`: `test_preemption_counts_the_viewers_that_it_would_end`.
