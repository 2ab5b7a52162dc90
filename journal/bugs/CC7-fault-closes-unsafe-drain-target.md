# CC7: one crash closed a drained relay that was never safe to stop

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Two of three admitted pairs got 503 `capacity` beside the restarted relay, until `undrain`.
- **Cause.** No route uses a lost relay, so it counted as evacuated.
- **Fix.** A drained node or trunk is *interrupted* if the epoch of a loss empties it and refuses more pairs. It stays open, and unsafe to stop, until a route uses
  it again, or 4 s after the last loss or the last refusal has ended.
- **Cost.** A new field in the saved planner state. `drain` of a destroyed relay exits 1 while it is interrupted.
- **Test.** `test_drain_target_without_an_alternative_serves_again_after_its_fault` in `tests/controller/test_drain_safety.py`.
