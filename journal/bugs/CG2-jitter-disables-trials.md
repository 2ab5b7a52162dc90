# CG2: with jitter, joins above a real capacity were admitted and ended (partly fixed)

- **Found by** an independent tester (a model), on real processes behind a proxy, as a regression of [X8](X8-trial-far-below-capacity.md).
- **Symptom.** With 30 to 60 ms of jitter on about 9 Mbit/s, five runs ended 9 admitted streams, and 147 frames were late.
- **Cause.** Over 5 ms of jitter disabled the trial of an unmeasured capacity, although a lag above the jitter can still fail it.
- **Fix.** That trial runs again. The same runs, on a quieter host, ended 3 streams and had 34 late frames. Twelve simulations ended 8 streams instead of 15,
  and twelve others refused no further feasible join.
- **Cost.** On such a path, a first frame can take up to 0.8 s longer, as before X8.
- **Open.** A trial passes if its queue stays below five times the jitter. Reverting X8 would prevent that, but refuses most feasible joins on these paths.
- **Test.** `test_join_above_the_real_capacity_has_a_trial_despite_jitter` in `tests/planning/test_shortages.py`.
