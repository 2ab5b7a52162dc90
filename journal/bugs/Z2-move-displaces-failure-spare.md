# Z2: streams that leave a full trunk displace failure spare

**Found by** an independent tester (a model), as a regression of [A8](A8-real-video-exceeds-reservations.md#second-attempt).
On real processes, 20 variable streams had trunks of 25 and 27 Mbit/s, and some moved to the second. A relay's crash without
planners then ended 7 of the other edge's 20 streams.

**Causes.** The move compared only a trunk's traffic with its capacity, so it took the rate of the failure spare. It also did not size the
spare again, so `unprotected_pair_count` could stay 0 until the next full plan. Moves for floors had the second error too.

**Fix.** A move must leave the spare on the trunks that it enters, and rate for new spare on those that it leaves. Both kinds of
move size the headroom again. The same run ends no stream. The moves had left 24 of 150 random networks without spare; now none of 300 others.

**Cost.** Streams stay on a trunk above 86% more often, where they have less scene headroom. The new spare is an estimate.

**Tests.** In `tests/planning/test_scene_headroom.py`: `test_variable_streams_stay_on_a_full_trunk_if_a_move_would_displace_failure_spare`
and `test_epoch_that_moves_streams_off_a_full_trunk_sizes_their_failure_spare`.
