# CC6: `drain` called a paused origin safe, and its channel stayed stopped

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The backup origin had no publisher. `drain` exited 0, and after the pause the publisher only stood by.
- **Cause.** The check skipped lost origins, and then closed their channels as idle.
- **Fix.** A lost origin's active channels count as in use by its last report or by their viewers, like those of a working one.
- **Cost.** `drain` of a destroyed origin exits 1 until those channels have another publisher or origin.
- **Test.** `test_lost_origin_is_unsafe_while_its_channel_has_no_other_publisher` in `tests/controller/test_drain_safety.py`.
