# X2: `follow_channel` skipped frames without a gap record

**Found by** an independent tester (a model), on real processes.

**Symptom.** A drained edge invited a viewer of a paused channel to move, just as the publisher resumed. The client yielded 60, 61, 62 and 66.

**Cause.** The move's request had no `after`, so its stream began at the live frame. The old stream had meanwhile delivered earlier ones.

**Fix.** The first frame or gap restarts such a move, with `after`.

**Cost.** One more request in that case.

**Test.** `test_move_that_starts_before_the_first_frame_skips_none` in `tests/test_client_resumption.py`.
