# AD5: the usage history kept an epoch that the bill had refunded

**Finder.** An independent tester (a model).

**Symptom.** After a planner outage, a trunk's `reserved_mbps` was 26.96, and its only sample and its percentile were 65.49.

**Cause.** The [correction of a late epoch](DC1-outage-is-billed-at-an-unsaved-epoch.md) changed the intervals and the months, but not the samples.

**Fix.** It also adds the difference of the two epochs to the samples of the refunded period, weighted by their charged time. The stored format is the same. Samples that 9b0c0df9 has compacted stay as they are.

**Test.** `tests/controller/test_late_epochs.py`.
