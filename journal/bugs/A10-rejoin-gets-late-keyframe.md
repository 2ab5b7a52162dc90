# A10: a rejoin gets a late keyframe

Found by an independent tester (a model).

**Symptom.** In `simulate`, a keyframe took 212 ms with a bound of 200 ms.

**Cause.** An epoch that did not know the join made its link a deputy's spare, with a queue of 300 ms, so the sender lowered its
rate.

**Fix.** That queue now follows the tightest bound. And a sender keeps the rate that the slack of its joins requires, whatever
queue an epoch gives the link.

**Cost.** Included in that of [K17](K17-join-headroom-is-short.md).

**Test.** `tests/simulation/test_headroom.py::test_epoch_that_precedes_the_report_of_a_join_does_not_delay_its_keyframes` and
`tests/node/forwarding/test_subscriptions.py::test_longer_queue_of_a_later_epoch_does_not_delay_a_join`
