# F2: one publisher's short stall costs other channels frames

Found by an independent tester (a model). A stall of 0.5 s cost all three channels of a full trunk about 6 frames.

**Cause.** The origin sent the burst after a stall of up to 0.7 s as live frames, and the link then dropped its whole backlog.
A variable stream's envelope let several seconds pass at once.

**Fix.** That credit is gone, and the burst is paced as in [F1](F1-publisher-backlog-loses-frames.md). Pictures that arrive three times
as fast as declared cannot use the envelope's allowance for a scene. An idle channel's keepalives measure the spare rate in advance.

**Cost.** In the reproducer, 14 of the stalled channel's 660 frames are late, and none of the others'. A 2 Mbit/s channel that stalls
for 0.5 s on a full 25 Mbit/s trunk has a p99 of 204 ms (36 ms in [publisher-policing.md](../publisher-policing.md)).

**Test.** `test_pacing.py::test_stall_loses_no_frame_and_delays_no_other_channel`.
