# CE2: steering could not tell an overloaded edge from a nearly full one

- **Found** from a lead of an independent tester (a model) on the fix of [X7](X7-healed-edge-stays-unready.md), and shown on real processes. Beside a nearly empty
  edge whose throttle had just healed, 16 of 20 simultaneous requests to `/v1/watch` were refused in both runs. Without the throttle, none was.
- **Cause.** An overloaded edge answered probes with 1/255, as a nearly full one does. One redirect used up that share until the next probe, and
  nearly full edges became last choices although no viewer fitted.
- **Fix.** The answer carries the overload and the real share, and a last choice must fit the viewer. Both runs now serve all 20.
- **Cost.** The answer of an overloaded edge has a second byte.
- **Test.** `test_last_choice_gets_the_viewers_that_fit_and_nearly_full_edges_get_none`.
