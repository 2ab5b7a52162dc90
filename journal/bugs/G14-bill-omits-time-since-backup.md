# G14: the bill omitted the time since a restored backup

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After `restore`, 2.2 s of the 40.1 s since the backup were billed if a replica with an empty disk saved the first epoch.
- **Cause.** That replica took the arrival of the restored log for the time of its last entry. The restored replica knew no age, so no heartbeat corrected it.
- **Fix.** A replica that knows no time learns one only from a heartbeat or its own proposal. If none knows, the entries' wall clocks decide.
- **Cost.** Heartbeats of 679ea37 carry no age, so the first change of leader in an upgrade is measured by wall clocks.
- **Test.** `test_bill_covers_the_time_since_a_restored_backup` in `tests/end_to_end/test_bill_duration_after_outage.py`.
