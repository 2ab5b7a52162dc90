# DA3: with slow planner disks, the drain of an origin gives a gap marker

**Finder.** An independent tester (a model), on real processes.

**Symptom.** With fsync taking 1.3 to 1.6 s on all planners, a drained origin's stream paused for 1.7 s and then got a gap marker.

**Cause.** The origin cancels a handover 1.2 s after its final sequence number. The epoch that is saved later then counts as a failover, as in [B5](B5-interrupted-handover.md).

**Attempt.** A timeout of 1.6 s, in one drain each on real processes (steal 2 s):

| fsync | pause | gap marker |
| --- | --- | --- |
| 1.3 s | 1.99 s | no |
| 1.4 s | 1.93 s | no |
| 1.7 s | 2.1 s | yes |

It only moves the threshold, and a canceled handover then exceeds the 2 s within which a viewer must get a frame or `end`. It was not kept.
A fix needs one of B5's designs, or a handover without an epoch in its pause.

**Test.** `test_slow_epoch_of_a_working_leader_causes_no_gap` in `tests/node/forwarding/test_handover_cancellation.py`, an expected failure.

**Closed** by [a change of origin without an epoch in its pause](../origin-switchover.md).
