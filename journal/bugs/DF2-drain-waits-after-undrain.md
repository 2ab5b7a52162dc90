# DF2: `drain` kept waiting after a concurrent `undrain`

- **Found** from a lead of the previous tests, and shown on real processes.
- **Symptom.** It exited 1 only at its timeout.
- **Cause.** The polling loop ignored `is_drained`.
- **Fix.** It exits 1 at the next poll, with "it is in service".
- **Test.** `tests/end_to_end/test_undrain_during_drain.py`.
