# CP4: a channel without a publisher preempts streams

Found by an independent tester (a model).

**Symptom.** Each request for it ended a stream of a lower priority, and then got `no_publisher`.

**Cause.** Planning ignored the origins' publishers.

**Fix.** A channel preempts only while a publisher is connected to its active origin. The report of a new publisher starts an epoch at once. See [the design](../admission-order.md).

**Cost.** On a full path, the first frame after a publisher's start waits for that epoch.

**Test.** In `tests/planning/test_admission_order.py`: `test_channel_preempts_only_once_it_can_be_served`.
