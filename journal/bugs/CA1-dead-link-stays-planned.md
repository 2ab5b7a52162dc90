# CA1: a dead link between two running nodes stayed in the plan (partly fixed)

- **Found by** an independent tester (a model), who dropped the packets between an origin and its gateway.
- **Symptom.** Healthy edges refused 171 joins with `capacity`, and 5 pairs were still unserved after 66 s.
- **Cause.** Both nodes answer and the trunk works, so no verdict follows. Each new channel was planned over that link.
- **Fix.** `DeadLinks` makes the target a slow relay after 3 s of suspicion without a verdict, and renews that while the suspicion lasts. The case then had no refusal in 2 of 2 runs.
- **Failed.** With the gateway separated from all nodes, 31 joins were still refused, probably because its healthy children filled the limit of 2 avoided nodes.
  A target now does not count while its source has a dead link too, and 2 of 2 such runs had no refusal.
- **Cost.** If the fault is the parent's, a healthy gateway is avoided for at least 30 s.
- **Remains.** The 3 s exceed the promised 2 s, and the limit on avoided nodes applies. A verdict from the detector's probes would be faster.
- **Test.** `tests/planning/test_dead_links.py` shows the route. Its joins fit the headroom even without the fix.
