# One shortage rule

## Problem

On 1,216 nodes of one host, more demand gave fewer live streams, and the host never recovered. On 12 edges with 10% too little bandwidth, later
waves of shedding ended as many streams as the shortage itself.

Counts in a collapse of 122 nodes on 5 CPUs, with 3,900 pairs: 10 grants and 2,200 refused subscriptions a second, 100 suspicions a second, 5 epochs
in a minute, and 0.02% of the frames live. Late heartbeats of a starved host counted as slow links. Each viewer's retry became a subscription at two
parents, a report and a change of demand.

## Bandwidth

Moves and shedding now share one trigger, one ranking and one selection (`shortage/ranking.py`). The estimators are unchanged, but sample only after
a sign of a queue. The rows are cumulative: every edge at 90%, on the node cores and the planner's engine, as means over seeds.

| version | seeds | served throughout | live in a second | ends, of about 147 pairs | refused subscriptions |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 4 | 62% | 79% | 51 | 1,072 |
| one selection, retry budget, moves above a measured capacity one at a time | 8 | 72% | 82% | 37 | 608 |
| no repair for 10 s, instead of 2 s, after two paths were short; held channels checked at every check | 8 | 75% | 83% | 33 | 177 |
| for 5 s, and only if both were short at the same time (kept) | 8 | 76% | 83% | 33 | 214 |

| option that was not kept | result |
| --- | --- |
| Nodes only shed, and only the planner moves channels. A shed channel is repaired like a lost one. | Single faults with a planner were as good, with a third of the refusals. But 9 of 126 tests failed, among them two without a planner, where the promises still require the reserved path. Served throughout: 66%. |
| The same without the test for a shared trunk | Part of that run: a trunk at 93% ended all six streams instead of two. |
| The state "ingress full" ends when shedding has lowered the ingress's rate. | 67% instead of 72%. That state also prevents repairs, which do more harm than its wrong victims. |
| One large channel is shed instead of several small ones with as many viewers. | 76% instead of 75%, within the noise. |
| The planner treats a measured rate as a capacity. | Not built. It still avoids a short resource entirely. |

With 12 channels at an edge, a 10% shortage costs at least 13 to 17% of the pairs, and a gateway's victim takes its subtree along.

**Two origins behind one trunk.** Their two links have a constant sum, which the gateway took for its own full ingress. The planner avoided the gateway
after 3 s, then an origin, and only then the trunk. Links of one path no longer show a full ingress, and an origin's only lagging trunk is blamed
first. Before, 5 of the first 13 runs had late or ended streams after 2 s; after, none of 16.

**Planner.** Confirmation timers are ordered, and disjoint short links prove a widespread shortage without attributing all of them.

## CPU time

The signal is the run-queue wait per time slice. A stopped process (SIGSTOP, a quota) does not accumulate it, so those faults keep their handling.

| signal and policy | result |
| --- | --- |
| Refuse at a wait of 6 ms | 19 nodes on one virtual core: 73 of 375 pairs, all live. Without any rule, waits reached 80 ms and all pairs were late, but batching then carried 360. A fixed low threshold would also refuse joins beside other programs. |
| Refuse at 25 ms, or at 3 ms if frames use half of their bound | 66 nodes on 5 CPUs, 5,600 pairs requested: 2,300 live and 865 ends, without a collapse. Nodes near the origins never saw late frames, and kept admitting until the deep ones shed. With 1,600 pairs: all live, and 225 refusals during the ramp. |
| The join rate doubles whenever frames have slack | Nodes without channels always have slack. Bursts of 700 grants followed each saturation. |
| Add a moving average of the wait, with lower limits after a refusal | Kept. Its one run on 66 nodes shared the CPUs with other load, and had 1,100 pairs live. |

On the whole network at 25,000 pairs, that version still collapsed, with 0.9% of the frames live. The ramp of 830 joins a second passes the capacity before
two samples exist. The profile of the collapsed state, on 21 cores:

| share | work | change |
| ---: | --- | --- |
| 30% | HTTP refusals, 0.9 ms each | A retry is refused only after 1.35 s. That was already part of this run. |
| 20% | handshakes that polled for an epoch every 5 ms, also after their target had timed out | They wait for the epoch or the tokens. |
| 20% | probes, tunnels and TLS handshakes with the frontends | Timeouts grow with the wait; see [idle nodes](idle-nodes.md). |

Joins that an edge had admitted were also refused by saturated ancestors, or dropped before their viewer's retry, so their work was lost. They now complete.

With these changes, the same run (`whole_network.py local --seed 31 --pair-share 0.05`, 32 vCPUs, once each) had 943 live pairs instead of 229, and
rising, with 3,231 ends instead of 2,136. The target of 4,000 is missed. The ramp still overshoots: the first join of each of 1,200 edges is admitted before
any sample exists. Afterwards, 7,000 refusals a second and their clients take about 9 cores, and keep the wait at 12 to 20 ms. A cheaper refusal, and
a limit on the first joins that does not refuse them on a healthy host, are the next steps.

## Random faults and the benchmark

| `relaytree search`, failed seeds | before | after |
| --- | ---: | ---: |
| `--only throttle`, seeds 9000 to 9039 | 16 | 17; 19 when any two shortages within 10 s stopped repairs |
| `--only slow`, seeds 9100 to 9115 | 3 | 3 |

So the rule has not lowered the share of failed seeds. "After" includes other changes of the same period, and four of the seeds chose the 5 s.
On virtual time, `benchmarks.overload --case edges-throttle` went from 59% to 71% served throughout, and from 83% to 84% in the mean second.
`edges-slow` went from 85% to 86%. Neither was repeated on real processes.

## Replays

A catch-up waited for its next poll after a link's socket had drained. Asking again for every negative spare rate made 16 of 16 phases of an outsized
keyframe timely, instead of 11, but delayed another case from 394 to 406 ms. Asking again only for the node's own lagging links gives 15 of 16, and was kept.

## Shed streams that wait too long

Traces of failed `search --only throttle` seeds showed three causes. None of these changes was kept.

| change, cumulative | failed of seeds 9000 to 9039 |
| --- | ---: |
| none | 17 |
| A new primary route without a recent queue overrules the node's estimate of its ingress, which had held repairs for 0.5 to 1.2 s after their epoch. | 18 |
| The same for a link without a present queue; and the planner confirms a shortage after 0.12 s instead of 0.3 s. | 16 |
| A shed channel asks again once its link has been empty for 0.4 s. An empty link cannot show that its limit has ended. | 12 |

Those seeds had chosen the changes. On seeds 9200 to 9239, 11 failed both before and after the two changes of the node. The shorter confirmation was left out there, except
in the first five seeds: it caused an origin failover for a throttle of 1 s. With the node's changes, `benchmarks.overload --case edges-throttle` on real processes served 82 and 84% in
the mean second and 76 and 79% in the worst, and one of the two runs had four gaps after 2 s. Without them, one run had 85 and 74%.

Most remaining failures need an epoch within 1.3 s of a shedding. The planner postpones it while several shortages overlap, or the new route needs a second epoch for its limits.

[CPU time](cpu-admission.md) has the rule that replaced the one above.
