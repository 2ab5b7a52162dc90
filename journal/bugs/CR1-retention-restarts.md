# CR1: each `apply` or change of leader restarted a slow trunk's retention

- **Found by** an independent tester (a model), as a lead. Reproduced on the planning engine, not on real processes.
- **Symptom.** A pair behind a healed trunk stayed refused with `delay` until 30 s after the last `apply` or election. A doubled retention fell back to 30 s.
- **Cause.** An epoch saved the slow resources, but not their retentions, and each new `Planner` started them again.
- **Fix.** `SavedState.slow_retentions` has each duration, and its expiry in Unix time. Followers adopt them without rebuilding their tables.
  A wrong wall clock leaves at least 2 s and at most one whole retention.
- **Test.** `tests/planning/test_slow_link_retention.py`.
