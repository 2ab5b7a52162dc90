# CO2: a publisher at a drained origin ended the open streams of an idle channel

- **Found by** a reading of the code during the fix of CC3, and then reproduced on real processes.
- **Symptom.** A channel had no publisher at its active origin. One connected to the drained origin, and the open stream got `end` instead of keepalives.
- **Cause.** The drained origin announced that publisher, so the active one awaited a failover that `is_closed` forbids.
- **Fix.** An origin announces no publisher of a channel that is closed to it.
- **Cost.** None.
- **Test.** `test_safe_origin_serves_no_channel_that_starts_again` in `tests/end_to_end/test_drained_origin_reuse.py`.
