# CJ2: two simultaneous cuts of long trunks end streams (partly fixed)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The two cheapest of a site's three 45 ms trunks were cut together. Streams ended in 6 of 8 cuts, and had frames again after 2.2 s.
- **Cause.** The probes of a detour start 0.1 s and two round trips after those of the suspected trunk. The verdicts came after about 1.25 and 1.55 s, and the
  second leaves no time for an epoch and a new link.
- **Attempts, not kept.** Behind a trunk of over 25 ms, the detour's probes started once the suspect had answered its ping. Both streams then survived
  2 of 13 cuts on a busy host. With two round trips in a probe's timeout instead of three as well, they survived 5 of 6, at most about 0.1 s before their deadline.
  That timeout was not tested for false verdicts on slow trunks. A full fix probably requires a link on the third trunk before the cuts, as in
  [R2](R2-cut-with-long-trunks.md).
- **Fix.** Two changes of [XA4](XA4-slow-verdict-on-a-long-trunk.md) bring the second verdict 0.3 to 0.4 s forward. At 50 ms, the streams ended before, and now survive.
- **Remains.** On virtual time, 55 ms still ended streams in one cut, and 60 ms in 4 of 4. XA4's third change, which was reverted, saved those, but none at 70 ms.
- **Tests.** `tests/virtual_time/test_long_trunk_cuts.py`, and an expected failure in `tests/virtual_time/test_open_issues.py`.
