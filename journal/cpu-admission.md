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
The reserve is now 9%. **No run has measured that.** The run queue may be the better signal for the rate too; its values in that range were not recorded.

A collapse is still not stopped early. Retries of a channel that was first requested under 10 s ago, and repairs, bypass the limit. On 300 nodes, 500 such requests a second
failed at parents while only 100 to 250 were refused at once.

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
