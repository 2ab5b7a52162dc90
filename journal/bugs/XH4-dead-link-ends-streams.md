# XH4: one dead link to a gateway ended its streams

- **Found by** an independent tester (a model), with a packet filter between an origin and the gateway of a site with two edges: 6 of 6 runs at 30 or 60 ms, and none at 10 ms.
- **Cause.** The two probe rounds followed each other.
- **Fix.** The second probe starts 0.25 s after the first. Once the first has failed, the second has as long as the probe between two other nodes took, at least 0.35 s, plus 0.1 s.

| trunk | verdict on virtual time, before | after |
| ---: | ---: | ---: |
| 10 ms | 1.11 s | 0.94 s |
| 30 ms | 1.55 s | 0.98 s |
| 60 ms | 2.04 s | 1.23 s |

- **Cost.** One more probe for each overdue one. A link's outage of about 0.9 s, whatever the trunk's delay, makes its target avoided for 30 s.
- **Remains.** The verdict follows the trunk's round trips, so streams survive at 80 ms, and still end at 100 ms ([CA1](CA1-dead-link-stays-planned.md)).
- **Test.** `test_dead_link_ends_no_stream_and_refuses_no_join_after_2_s` in `tests/virtual_time/test_timely_verdicts.py`, in which the detector finds the verdict itself.
