# DD2: a drain of the idle backup origin stopped the channel of a paused one

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The paused origin was drained and unsafe. After its return, its publisher only stood by.
- **Cause.** The backup's drain closed the channel as idle, and `is_closed` applies to every drained origin.
- **Fix.** A channel is not idle while a lost or drained active origin outside the target has its viewers or, by its last report, a publisher.
- **Cost.** A publisher that then starts at the safe backup origin takes over, as after any fault.
- **Test.** `test_drain_of_the_idle_backup_*` in `tests/end_to_end/test_drained_origin_reuse.py`.
