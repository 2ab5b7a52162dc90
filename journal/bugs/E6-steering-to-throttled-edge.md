# E6: a throttled home edge made its site refuse its channels (partly fixed)

**Found by:** an independent tester (a model), on real processes.

**Symptom:** The ingress of one edge of five was limited to 0.48 Mbit/s, with channels of 1 Mbit/s. From 2 to 25 s later, 22, 44 and 46 of 46
requests to `/v1/watch` for its home channels got 503 `capacity`. Without the limit, none did. Most direct requests at healthy edges failed too.

**Cause.**

- The edge counted as overloaded only while it had a queue, and for 2 s more. Having shed its channels, it had none. Its report ended after about
  2.5 s, and the planner confirms one after 3 s, so joins kept passing through it.
- The answer to a probe ignored the overload, so the other edges kept redirecting to it.
- It refused a waiting request only after the deadline for another redirect.
- It took its own shortage for a full trunk, and told its standby to refuse its channels.

**Fix.** An edge is *starved* while a shortage of its ingress in the last 10 s keeps it at about half of its load or less. The shortage is its own
if links of two different paths have had it. A starved edge reports its overload, is the [last choice](X7-healed-edge-stays-unready.md) of steering, redirects waiting
requests, and reports no full trunk. A smaller loss does not count, because drains in a general shortage cause one another.

| measurement | before | after |
| --- | --- | --- |
| steered requests that failed, real processes, one run of each of two loads | 23 and 13 of 46 | 0 and 1 |
| direct joins at healthy edges that failed, 60 random runs on the virtual clock | 63 of 1,274 | 5 |

**Cost.** An edge above 90% of a core is also the last choice. A starved edge is drained for 30 s, even if its viewers have left.

**Remains.** Until the planner has confirmed the report, for about 3.5 s, a join through the edge fails if the standby has no headroom for it.
An edge that uses only one link cannot tell its ingress from that link's path.

**Tests:** `tests/node/viewers/test_overloaded_edge.py`, `test_joins_avoid_a_gateway_whose_throttled_ingress_has_lost_its_channels`.
