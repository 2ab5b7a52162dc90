# Admission on a host that is short of CPU time

## Problem

With 25,000 pairs requested from 1,216 nodes on 32 vCPUs, [the first rule](shortage-rule.md#cpu-time) left 943 pairs live and ended 3,231 streams. The same
rule refused 490 feasible joins at 2,200 pairs, on a host that was 16 to 40% idle. It used one signal, the process's own wait at each wake-up.

## Signal

Samples of a sixth of the nodes, as the 10th, 50th and 90th percentile:

| host | idle share | wait at a wake-up, ms | frames |
| --- | --- | --- | --- |
| 3,000 pairs, joining | 10, 11, 15% | 0.8, 3.5, 12 | live |
| 5,100 pairs, joining | 2.9, 3.7, 4.3% | 1.2, 6, 18 | live |
| 3,700 pairs and 4,000 refusals a second | 1.1, 1.5, 1.6% | 2.9, 17, 34 | 5% late |
| 6 s later | 0.4, 0.5, 0.6% | 13, 37, 69 | over half late |

The waits of single processes differ tenfold, while all read the same idle time. So the idle time decides, and a long wait or a long run queue only confirms it.
Without that confirmation, any batch job beside a node would stop its joins. Ticks lengthen as the host fills, so the idle share falls about exponentially with the load.

A collapse starts at the gateways. The scheduler shares the CPUs equally, so a gateway that needs a fifth of a core starves once 160 tasks are runnable. Its children
suspect it, and their repairs and cycle probes then take a quarter of the nodes' time. Without admission, 5,200 pairs stayed at 8% live for 40 s.

## Versions

One run each of `whole_network.py local --pair-share 0.05`, seed 31, for 10 to 30 s after time 0. The target is 4,000 live pairs and at most 400 ends and gaps.

| version | live pairs | ends | what happened |
| --- | ---: | ---: | --- |
| own waits only | 943 | 3,231 | |
| idle time below 4% and own waits; a rate in proportion to the idle time; cheap refusals | 1,871 | 6,705 | It reached 3,450 pairs. Nodes with short waits, 30% of all, kept admitting until the host collapsed. |
| waits as decaying sums | 2,105 | 8,774 | The same. |
| that, with a reserve of 13% and fewer polls | 2,759 | 9,688 | The same: a reserve does not bind nodes that see no saturation. |
| the host's run queue also confirms; the rate follows the logarithm of the idle time; only leaves are shed | 6,645 | 14 | The idle share stays at 4 to 8%. |

The last row also includes [cheaper nodes](idle-nodes.md), and its parts were not measured separately. Its first 4,000 pairs were admitted within 8 s, before most
nodes were limited, and its 14 ends are from that burst.

### The whole run

A run of 100 s on a quiet host (seed 47) **failed**. It had 6,650 live pairs at time 0 with 5 ends, and 8,300 at 35 s, always with 6 to 8% idle time. At 45 s it collapsed:
8,800 streams ended, and 4,600 pairs were live again 50 s later. Longer ticks hold the idle share near 7% over that whole range, so a reserve of 4.5% never stopped the joins.
With a reserve of 9% (seed 53, with a sampling profiler), 4,000 to 4,500 pairs were live without an end until 63 s. Then some 60 nodes stalled for 0.2 s, for an
unknown reason. That started a collapse of 12 s with 3,000 ends. So no reserve is enough: the host has two stable states at the same load.

## Two stable states

Cores that the edges used in that run. The host had 3 idle cores before the collapse.

| work | before | in the collapse | why |
| --- | ---: | ---: | --- |
| checks of links and queues | 1.3 | 4.7 | A late heartbeat or a split message starts samples at 20 Hz, and ends the long ticks of a settled node. |
| control messages | 0.6 | 1.6 | A publisher that is 50 ms late causes a keepalive. Each is a poll for spare rate, which the whole tree answers twice. |
| frames outside the compiled path | 0.3 | 1.2 | They are late. |
| updates of channels | 0.1 | 0.7 | Suspicions and repairs. |
| viewers' requests | 0.0 | 0.4 | The retries of ended streams, which had been the first suspect. |
| all | 16.6 | 21.3 | |

Shedding hardly helps here. A pair costs about 1.2 ms a second and its refused client 0.3 ms, while 2,400 pairs with 23,000 refused clients already take 85% of the host.

On 300 nodes with 30 to 50 frames a second, the feedback is the short tick. Waits for a CPU make bursts, bursts wait for tokens, and a frame that waits for tokens
selects the 5 ms tick. In a collapse, waiting resumes also read the time of every buffered frame at each arrival, which took 3 cores.

### The crowded host

A host is crowded below 15% idle time and above two runnable tasks for each CPU. Each task then stands for 40 ms of expected delay. From that one value follow the
tolerance for late messages, the shortest check interval and the shortest ticks, so the work falls as the queue grows. Polls of idle channels, speculative rate requests and
split messages as signs of a queue are skipped. Origins and pending repairs keep the short check interval.

One run each. The second machine had other tenants, and its vCPUs' waits are given in seconds for the whole run.

| version | 1,216 nodes, 26,000 pairs requested | 300 nodes, a site's loss and then the planners': unserved time |
| --- | --- | --- |
| before | The collapse above. Second machine (114 s): collapsed in the ramp, 9,554 ends. | Second machine: 26% (1 s) and 65% (13 s), invalid |
| tolerance, checks and polls only | Collapsed at -5 s, 7,300 ends. The constant loads cost 8% more in this run. Checks took 1.8 cores in the collapse. | 45%, invalid |
| also the ticks, and cheap waiting resumes | Passed for 50 s: 5,963 live, 17 ends, although 32 busy processes ran for 0.3 s. Second machine (12 s): 10,255 live, but 719 ends in the ramp and over 1% late. | 1.0%; second machine 1.3% (30 s). Valid, but frames were late during the joins. |

So the ticks are the gain. A further run of the last row (166 s of waits) was void, and found a `KeyError` in the new code for resumes, which is fixed.

Long ticks keep some time idle while frames approach their bound, so the faster machine admitted too much. The next version stopped an edge's joins once one of its
streams used 80% of its bound, shortened a leaf's longest tick from 150 to 120 ms, and ignored split messages.

| run of that version | result |
| --- | --- |
| 1,216 nodes, seed 71, 100 s | No collapse: 5,651 live and 113 ends. It **failed** with just over 1% late frames. Half of them came in the 10 s around a steal of 2%, while the 5,850 pairs of the ramp still left only 3% idle. |
| 300 nodes | 32 late pairs instead of 920, all during the joins, and none after the site's loss. But 4% of the edges had been limited, and stayed so at 12% idle time: 240 feasible refusals. |

The run queue separates the two cases: 4.5 tasks for each CPU in the joins of 300 nodes, and 7 to 16 in the ramp. So joins now stop above six tasks, and already at half of the bound.

| that version, on the second machine (at most 19 s of waits) | result |
| --- | --- |
| 26,000 pairs, 100 s, seeds 81 and 83 | **Passed**: 7,224 and 7,727 live, no end and no gap. |
| 5,300 pairs with a kill and a site's pause, seeds 301 and 302 | Failed: 6 and 3 ends. They also had 415 and 645 refusals, mostly in the ramp at 11 to 15% idle time, where earlier versions had none. Some viewers waited for almost a minute. |
| 300 nodes, two sites' losses, each followed by the planners' | Valid. Failed by one keyframe that was 17 ms late. |
| 300 nodes, random faults 831, 30 s | Valid. Failed with 11% unserved time, 82 wrongly ended streams and [one wrong answer](bugs/WA1-overstated-delay-after-a-preemption.md). |

**The earlier limit probably refuses joins that fit.** Those refusals' reasons were not kept, but `run curlew-1200` also had 4,411 for CPU time at 10% idle, instead of about ten.
An edge that one burst has limited stays so while under 20% of the time is idle. The next things to measure are to stop joins only below 8% idle time, and to end the limit once the host is no longer crowded.

On borrowed machines with up to 55% steal, four fifths of the sheds named a link or an ingress. Steal is no wait in the run queue, so it probably looks like a shortage of bandwidth.

The run queue is that of the whole machine. A node on two CPUs once refused a join because of the other CPUs' tasks, with a wait of 0.2 ms. The queue now counts only
if the process waits 1.5 times as long as it runs.

## Refusals

Refused clients retry 5,400 to 7,000 times a second. Each refusal took about 0.9 ms in the edge: a wake-up, a worker's connection, a parser, a task and a timer, all with
cold caches. `RetryFilter` reads only the request line, and polls the listener three times a second. It takes 1.5 cores, or 0.27 ms for each refusal, and the clients take 2 more.

It applies to new connections without TLS. Others get the same late answer from the ordinary path, where a TLS handshake costs more than the refusal.
While it polls, any other new connection waits up to 0.33 s, which counts toward its 2 s. A retry that it refuses is not authenticated.

## Not built

- A token bucket in shared memory would bound the host's rate exactly. It needs a file that all nodes of a host may write.
- A first request could wait for the next sample instead of being refused. That leaves 1 s for a join on a busy host.

## Retries behind a cut (RB1)

A channel whose epoch had removed the link from its primary parent had no budget, and neither had a relay, because the plan refuses only the pairs of viewers. With 150
channels behind a cut, the busiest node refused 780 requests a second. It now refuses 160, from two links. A budget from the moment of the loss ended a stream whose
reservation became free after 1.6 s, so it starts after 2 s.
