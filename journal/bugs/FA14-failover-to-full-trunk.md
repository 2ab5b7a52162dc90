# FA14: a stall of 1 s moves a channel to an origin without capacity

Found by an independent tester (a model).

**Symptom.** The stream ended, although its own path was idle.

**Cause.** The failover of a silent channel checked only that the successor has a path.

**Fix.** It is a trial of the routes. At first the successor must keep more viewers than it ends; after 1 s, any viewer ([RO1](RO1-declined-failover-ends-streams.md)). A declined trial is repeated every 2 s. A silent rendition that would follow its program has the same trial. See [the design](../admission-order.md).

**Cost.** The trial copies the channels' rows.

**Test.** In `tests/planning/test_admission_order.py`: `test_silent_channel_fails_over_only_once_its_successor_has_capacity`.
