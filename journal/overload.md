# Overload removes work

## Problem

Three metros at full density fell from 186,000 to 65,000 frames a second when demand passed what the machines carried, and the
bill rose 15-fold. Reading the code showed five feedback loops. Their shares were not measured separately.

| loop | replacement |
| --- | --- |
| Any backlog asked for rate, also one that waited for the socket or the CPU, and a notice made every descendant ask too. | Only a wait for tokens asks. The notice is gone. |
| Grants had no limit. | 30% of the bill at once, and 4% on average for viewers. |
| A dropped backlog was queued again in full. | It is only withheld. The child requests what it can still use. |
| Ended viewers resumed at once, with a replay. | Joins after an overload are on trial, and replays wait. |
| Refused pairs were reported as blocked, so the planner widened their paths. | A refusal says whether overload caused it. Those pairs are not reported. |

## One recovery mechanism

Two queues per subscription, two kinds of request, overdue frames and catch-up notices became ranges with deadlines in one heap.
A frame that is not sent live is a hole. All descendants see it at once, so their requests for rate are parallel without a notice.

A viewer needs frames in order, so live frames before the hole is filled are useless to it. A repair may therefore put a backlog
in front of live frames. With 150 ms, another channel on the link was delayed by 204 ms, and with 90 ms still by 200: the
backlog counted as stale, and its frames were dropped. It no longer does, and that channel stays under 150 ms.

## Who detects

The sender sees a full socket only after the kernel and the path have buffered several hundred KiB, which is seconds on a thin
link. Acknowledgements from the child would cost two system calls each. A timestamp every 100 ms shares an existing write, and
the receiver then sees every queue. Only that option was built.

## Steps

Every edge of a 12-edge local cluster throttled to 90%, one run each. The rows are cumulative.

| version | pairs served throughout | peak bill |
| --- | ---: | ---: |
| The excess is the slope of the lag. Lagging links are reported as a longer delay. | 32% | 2.67 |
| The slope counts over at least 1 s. A lag is reported as such, and the planner does nothing if many nodes lag. | 76% | 1.34 |
| Shed only after 0.8 s of lag, and trials in a window (both for real networks, below). | 47% | 1.31 |
| That wait applies only to a node's first shedding. | 63% | 1.24 |

A threshold is crossed during a keyframe burst, so a short slope overestimated a 10% shortage as 25 to 50%. A reported delay was added
at each confirmation, which shortened the queue delays of all links and so raised their rates.

25 edges on 32 machines, 3,000 channels of real traces, about 380,000 frames a second requested, one run each:

| version | frames a second | late | streams ended a second | epochs a second |
| --- | ---: | ---: | ---: | ---: |
| Shed at the first confirmed lag. | 157,000 to 197,000 | 0.1 to 0.5% | 210 to 290 | 20 |
| Shed only after 0.8 s of lag. | 211,000 to 238,000 | 4 to 5% | 180 to 280 | 20 |
| Trials in a window that grows as in slow start. The planner confirms a lag once. | 223,000 to 247,000 | 3 to 5% | 100 to 290 | 6 |

The first row has the fewest late frames. It was rejected because lags of half a second, at a sixth of the load, already ended
216 streams.

## What failed

| attempt | result in simulation |
| --- | --- |
| Children leave a relay that keeps shedding. | In a general shortage they all moved to a standby that was throttled too. |
| A second round moves all remaining channels. | If the receiver's interface is the bottleneck, the overlap doubles its load. |
| Resumes replay during a trial. | Lags of over 600 ms, after which whole links were shed. |
| Lag counts right after a pause of the receiver. | The sender's backlog waited for tokens, looked like lag, and all channels were shed. |
| Streams end as soon as they are shed. | On a real cluster, a throttled trunk that both planes shared ended 61 streams that an epoch could have rerouted. |

## Second design: measured capacities

The slope of the lag gave the excess only roughly. It told nothing about what could be admitted again, so trials ran in a window of
counts. While a path has a queue, its delivery rate is its capacity. One estimator now holds that number for each link, for the
ingress and for the egress. It replaced the slope, the separate monitor of the event loop, the path for links without heartbeats, the
trial windows, the pacing of replays, the sender's refusal by socket backlog and two heartbeat rules. It added the child's `LagReport`
and the test for an ingress bottleneck.

Steps, in order. "Metros" is 8 edges with 24 equal channels on the virtual clock, in 8 variants (fair or FIFO queues, constant or variable
frame sizes, throttled standbys or not). "Cluster" is the benchmark's scenario with the real planner on that clock. One run each.

| change | measurement | before | after |
| --- | --- | ---: | ---: |
| Estimators for links and the ingress only | Metros, doubled demand: older pairs ended, sum | 230 | 219 |
| An egress estimator from the children's reports, and no resume replay on a full path | the same | 219 | 31 |
| The same code on the local cluster | edges at 90%: pairs served throughout | 63% | 43% |
| No move or detour if two paths are short; nearly full links count toward "widespread" | Cluster, the same | | 50% |
| Only a rate sustained for 2 s raises a capacity; resumes of shed channels wait | Cluster, the same | 50% | 66% |
| New joins that explain a queue cause no move, and a draining queue causes nothing | local cluster, the same | 43% | 70% |
| A node asks for its drain only after it has shed an older channel | Cluster, 48 channels, doubled demand: older pairs ended | 25 | 15 |

- **Moves did most of the damage.** In a general shortage, the first link to lag looks like one slow relay. The planner drained it after
  0.8 s, and 18 branches landed on relays that were full too. Under growing demand, one drain started a cascade in the same way.
- **Fair queueing hides a trial.** A trial on a thin link never lags; the widest link of the same interface does. So trials are judged at the
  ingress and at the sender's egress too.
- **Ingress or link?** At a full ingress, the sum of all links is steadier than the link that lags, because that link gets what the others
  leave. The test needs 0.35 s of queue and no move.
- **A busy machine is no bottleneck.** It delays whole writes, while a bottleneck cuts messages anywhere. With that distinction, edges at 90%
  of their CPU time shed nothing. On real networks most reads end inside a message, and lags of 18 to 30 ms failed trials, so the threshold
  also follows each link's jitter.
- **Shedding is reversible.** The burst that ends a short stall proves a higher capacity, and a shed channel returns as a repair.
- **Both directions of a trunk.** The planner had reversed a tree onto the other direction of a throttled trunk, which failed a CI test
  in two of four runs. The last late frame of that test now comes 0.9 to 1.35 s after the throttle, where it came after 2.5 s.

| attempt | result |
| --- | --- |
| A burst of 25% above the estimate discards it. | Fair shares vary by more, so joins skipped their trial and overloaded the path again. It now only permits replays. |
| Children leave a relay whose ingress lags by 240 ms. | One growing relay sent all its children to a full standby. |
| Any refusal for overload marks a channel's path as slow. | An origin's pause then ended streams that should have had one gap. |
| A threshold of 5 times the jitter, also after a shortage | On a shared machine, trials passed and were shed again: 27% of the pairs were served, and 71% with 1.5 times. |
| A slow origin hands its channels over to their backups. | Service returned 3.1 s after a throttle. On 300 nodes the channels flapped, and the handovers caused 186 late pairs and 279 gaps. Reverted. |
| The timeout for `end` counts from the start of the queue. | It kept the 2 s in simulation, where the present rule needs up to 2.4 s live. It also ended a stream that would have recovered, and left 0.2 s of margin in a fault test. |
| Joins are shed as soon as a queue follows them. | Not measured: TCP's slow start looks the same, and had ended 216 streams in the first design. |

## What remains

- A rate limiter shows no queue below its rate, so the joins that first exceed it are admitted. A trial for every join would prevent that, but
  add 0.8 s to each first frame. An excess below about 4% also passes a trial.
- With 12 channels an edge, the smallest set that covers a 10% shortage is often 20% of the pairs.
- With 12 VBR channels, only 27% of the pairs are served throughout. The probable cause is that their sum varies by more than the shortage.
- A second cluster on the same 4 CPUs lowers the 83% of 96 periodic channels to 17%, and the 82% under a CPU quota to 0%.
- One network stall of 0.2 s on a wide link can still drain its sender.
- Under a CPU quota, each hop adds up to one period of 100 ms. Deep pairs are late although no node lacks throughput.
