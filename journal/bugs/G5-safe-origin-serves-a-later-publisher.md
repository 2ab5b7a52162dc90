# G5: an origin that is safe to stop serves a later publisher

**Found by** an independent tester (a model), on real processes.

**Symptom.** `drain` called an origin with an idle channel safe. A publisher then started only there, and stopping the origin ended its viewer.
With a publisher at the backup origin too, the channel moved and the viewer stayed.

**Cause.** An idle channel stays assigned to a drained origin. The planner closes only evacuated edges and trunks.

**Fix.** Before the leader answers that an origin is safe, it saves `is_closed` in the assignment of each of its channels without a publisher.
A drained origin neither publishes such a channel nor takes it over. The flag ends with `undrain`, or with a publisher at an origin in service.
It depends on the answer, not on the drain, because the only publisher of an unsafe origin must be able to reconnect.

**Cost.** One more epoch in such a drain, and an optional field of the assignment. The channel is refused until another origin has a publisher.

**Test.** tests/end_to_end/test_drained_origin_reuse.py.
