# CA1: a dead link between two running nodes stayed in the plan (partly fixed)

- **Found by** an independent tester (a model), who dropped the packets between an origin and its gateway.
- **Symptom.** Healthy edges refused 171 joins with `capacity`, and 5 pairs were still unserved after 66 s.
- **Cause.** Both nodes answer and the trunk works, so no verdict follows. Each new channel was planned over that link.
- **Fix.** `DeadLinks` makes the target a slow relay after 3 s of suspicion without a verdict, and renews that while the suspicion lasts. The case then had no refusal in 2 of 2 runs.
- **Failed.** With the gateway separated from all nodes, 31 joins were still refused, probably because its healthy children filled the limit of 2 avoided nodes.
  A target now does not count while its source has a dead link too, and 2 of 2 such runs had no refusal.
- **Cost.** If the fault is the parent's, a healthy gateway is avoided for at least 30 s.
- **Second fix.** The 3 s exceeded the promised 2 s. The detector now reports a link whose target fails its probe in two rounds in a row, while the source answers its ping and a second pair crosses
  the trunk. That ends the wait. In one run of real processes, it came 1.0 s after the cut, and the plan chose another gateway. The 3 s remain for a link whose probes pass.
- **Not chosen.** A wait of 1.5 s for all suspicions: after a heal, one can last 1.4 s and some round trips, so healthy gateways would be avoided.
- **Cost.** One link's outage of about 1 s now makes its target avoided for 30 s. How often a starved machine causes that was not measured.
- **Third fix.** The two probes [overlap](XH4-dead-link-ends-streams.md).
- **Remains.** The limit on avoided nodes applies. The failure of all links of an origin was not run again.
- **Tests.** `tests/controller/test_link_failures.py`, and `tests/planning/test_dead_links.py`, which shows the route. Its joins fit the headroom even without the fix.
