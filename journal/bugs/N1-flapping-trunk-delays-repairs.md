# N1: a flapping trunk delayed every repair

**Found by** an independent tester (a model).

**How it showed.** After seven short outages of one trunk, the cut of an unrelated one ended all 8 streams behind it.

**Cause.** Each quick return multiplied one cluster-wide timeout scale, up to 8. The viewers' 1.7 s does not grow.

**Fix.** Each node and trunk has its own scale. The shared one grows only when another node returns quickly. It stops at 2, as
does a trunk's; only a node's own reaches 8.

**Cost.** On a host that stalls all of its nodes for over 0.7 s, each node gets its own wrong verdicts before its timeouts have
grown. That was not measured. A flapping node's own failure is still found late.

**Test.** `tests/end_to_end/test_flapping_trunk.py`, and `test_flapping_resource_does_not_delay_other_verdicts`.
