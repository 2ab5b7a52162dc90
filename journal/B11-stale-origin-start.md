# B11: stale origin start

- **Found by** an independent tester (a model).
- **Symptom.** A backup origin restarted twice while the planners were isolated and two frontends were paused. After the heal, the channel did not fail over (PUB-13). One run.
- **Cause.** Probably a frontend delivers the dead process's start request late, so that `origin_starts` names the old incarnation.
- **Open**, without a test. No fix was attempted.
