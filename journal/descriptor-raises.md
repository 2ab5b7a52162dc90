# A descriptor rises after its reservations

**Problem.** `simulate` exited 1 because a few links required about 0.1% more than they reserved.

**Cause.** Every traced link was on a trunk whose requirements filled over 99.9% of its capacity. Descriptors drift in both directions. A falling one lowers a
limit, whose reservation is released after the sender's acknowledgement, so a rising one's reservation waits for one to five epochs. The epoch published
the descriptor at once nevertheless.

**Live nodes were affected, slightly.** They run the same planner. A shaper never exceeds its reservation, so promise 4 held. But the origin raised the channel's envelope
up to 0.4 s before the links had the rate, and for as long as a release was delayed. No late pair was seen in these runs.

| option | result |
| --- | --- |
| a tolerance in the check | Rejected untried: it hides a large raise behind a slow release. |
| keep 1% of each trunk free of requirements | Rejected untried: it refuses feasible pairs, and a larger drift still exceeds it. |
| keep the whole old descriptor while a raise waits | Rejected untried: a descriptor whose mean falls while its burst rises would hold the capacity that the raise waits for. |
| **publish each field's lower value until no raise waits on the channel's trunks and egresses** | below |

| `simulate`, links that required more than they reserved | 5a5796e | now |
| --- | ---: | ---: |
| curlew on ordered capacities, steered, `--video vbr` | 1 in 150 s | 0 in 300 s |
| the same with `--delay-checks 0` | 17 in 120 s | 0 in 300 s |
| 750 programs of four aligned renditions, traces, 100 s | 2 | 0 |
| the same with independent renditions | 10 | 0 |

In the last two rows, the bill over its bound went from 1.826 to 1.826, and from 1.767 to 1.759; the second figures include [the change of temporary rate](backlog-rate.md).
No frame exceeded its envelope there. The failure was also reported with film traces. Eight runs of 5a5796e with x264 traces, on curlew and curlew-300, did not show it.

A descriptor that comes with a new refusal is published at once, because that combination tells an edge that the channel has outgrown its path.
