# R2: a cut on long trunks ends streams

**Found by** an independent tester (a model).

**How it showed.** With 90 ms trunks, one cut ended streams that had a detour within their bound.

**Cause.** The report, the probes and their results, the majority's acknowledgement, the epoch, the new links and the
subscriptions cross the long trunks one after another.

**Failed attempt.** A trunk's verdict no longer waits for distant witnesses or other pings, but both streams still end. By
estimate, a verdict without any probe would hardly suffice either: the suspicion takes 0.2 s, the report, the majority and the
epoch 0.18 s each, a new link 0.36 s and the subscriptions 0.54 s, which leaves 0.06 of 1.7 s. The detour probably has to be
reserved before the cut.

**Fix.** The planner reserves a *bypass* for each trunk whose shortest cycle takes over 90 ms, with 12 ms added per hop, or that is over
90 ms from an origin. No route names it, so the plan's format is unchanged: a repair asks every link with failure spare while its stream
still runs. Simulated rings of 3 to 9 sites and up to 270 ms, without a planner, with each change added to the previous ones:

| change | cuts that ended a stream |
| --- | ---: |
| the reservation | 17 of 60 |
| repairs ask any link with spare | 7 of 60 |
| a cycle of requests is broken by a node that has another parent; a standby asks its own site last if the requester's site feeds that | 9 of 240 |
| spare for every standby on the backup path; an immediate cycle probe that names its request | 5 of 240 |
| a node without a path refuses a child that may lead to a bypass; a replay's deadline counts long round trips | 0 of 240 |

Asking the least failed parent first changed nothing on those seeds, and was dropped. Other seeds showed that a retry above cancelled a
request for the bypass, that a repaired node kept its failed parent, and that relays without viewers needed spare too. After those fixes, 1 of
those 300 cuts ended a stream: its path was planned at 432 ms. On real processes, a replay on a thin bypass kept frames late until the `end` in one run. A bypass now has
half a channel of further rate, and the case passed 4 of 4.

**Cost.** The first plans of curlew, curlew-300 and curlew-24 are unchanged. With curlew's demand, the bill rises by 14 to 15% on the bellcanada
and janos-us-ca backbones, and not on germany50. Their headroom takes up to 0.09 s longer to size.

**Test.** `tests/end_to_end/test_cut_with_long_trunks.py` and `tests/planning/test_bypasses.py`.

## Second fix

A developer (a model) cut 300 simulated rings of 6 to 9 sites and 270 ms, without a planner. 7 cuts ended a stream, and traces showed these causes:

| cause | change |
| --- | --- |
| A repair left a descendant on a path beyond the bound, and only the revocation followed. | That node asks its other parents and its links with spare. A move yields to the crossing repair of its new parent. |
| A cycle probe arrived with its request, and went to the lost parent before the node had asked another. | Such a probe is dropped. |
| The retry timer abandoned a pending request to a bypass. | It waits for the answer. |
| A backoff of up to 0.5 s outlasted the stream, although the parent had recovered. | It is at most 0.2 s while the epoch is overdue, unless the path is slow. |
| Live frames waited for the replay at each of about 9 hops. | A deferral ends earlier by 1.5 times the path's delay beyond 100 ms. |

Afterwards 1 of those cuts ended a stream, and none of 300 with other seeds, against 4 before. Counting each hop's full round trip in the
replay's deadline saved none of the traced cuts, and was dropped.

**Cost.** The shorter deferral raised the lost frames of the first 300 cuts from 1,853 to 2,359.

**Remains.** With seed 3101, which passed before these changes, the requests circle among the four edges of one site until the stream ends. That is
the slow search of [R12](R12-repair-was-refused.md), and depends on the timing: after unrelated changes, none of the 300 cuts ended a stream.
