# G12: drained origin serves added channel

- **Found by** an independent tester (a model).
- **Symptom.** An origin that `drain` had called safe to stop served a channel that `apply` added later (OPS-4).
- **Cause.** Only the drain request sets `is_closed`.
- **Open**, without a test. No fix was attempted.
