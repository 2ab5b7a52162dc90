# G5: an origin that is safe to stop serves a later publisher (open)

**Found by** an independent tester (a model), on real processes.

**Symptom.** `drain` called an origin with an idle channel safe. A publisher then started only there, and stopping the origin ended its viewer.
With a publisher at the backup origin too, the channel moved and the viewer stayed.

**Cause.** An idle channel stays assigned to a drained origin. The planner closes only evacuated edges and trunks.

**Not attempted.** A drained origin cannot reject every publisher, because a channel that has no alternative must survive a reconnection. A fix
needs saved state that distinguishes the two.

**Test.** tests/end_to_end/test_drained_origin_reuse.py.
