# The simulator

**Problem.** The bill is a time average, and the plan for time 0 does not show it. Overlap, unreleased reservations and
the headroom for joins all depend on races between joins and epochs. A live run of curlew needs 1,216 processes for ten
minutes, which is too slow to tune a planner with.

## Options

| option | verdict |
| --- | --- |
| Plan a snapshot every 30 s | Rejected on paper. It cannot refuse a join, so it would reward a planner with no headroom. |
| The nodes' protocol cores on a virtual clock | Rejected on paper. Grants need frames to advance watermarks, and curlew has 20 million frame deliveries per second. The forwarding tests do this for small networks. |
| **One shared subscription table, the nodes' admission functions compiled by numba** | Chosen. Curlew's 600 s took 219 s in the first run, most of it in the planner. |

The price of the choice is that the order in which parents are tried is written twice, in the node and in
`simulation/subscriptions.py`. Sizing and admission are written once.

Planning time is a formula of the number of pairs, not the measured time. Measured time would make refusals depend on
the machine's load, and two runs of one commit could not be compared. The measured times are reported beside it.

## Delay check

Links depend on each other in cycles (A feeds B for one channel, B feeds A for another), so they cannot be solved one
after the other. One event heap orders all frames; only relays get events, and leaves are evaluated in place. Curlew
takes 9 s per check. The check adds the planner's own scheduling delay to each hop, so it tests the queueing model and
not the scheduling model.

### The whole run, frame by frame

That check played two keyframe periods, which says nothing about VBR. Its replacement sends every fragment of the run over
the current subscriptions: 12 billion link crossings for curlew. Events go into a ring of 1 ms slots instead of a heap.
Each channel's tree is an immutable block, so a frame in flight is neither lost nor duplicated by a move.

I estimated 2 ns for a crossing, and measured 12 to 24 ns on a shared machine: 0.3 to 0.5 s per simulated second, against
2 s for the heap.

| attempt | result |
| --- | --- |
| prefetching the children's queues | slower, 0.51 s against 0.39 s |
| a plan with a quarter of the links (lanes), and 24-byte queues | 0.28 s, so cache misses are not the main cost |
| a dense table of queue indexes instead of a binary search | encoding all trees takes 0.04 s instead of 0.19 s, on a plan with lanes |

The inner loop has about 25 instructions, and a sender has four children on average, which leaves little for SIMD. Threads
by site, within windows of the shortest hop, were not tried: frames are half of a run's time.

**The first version hid late frames.** It counted frames above a channel's envelope but sent them as live, and reported a
worst delay of 236 ms for a scenario whose live run failed with 518 ms. Each edge must request such a frame as a repair,
which took 430 to 760 ms. The simulator now adds 400 ms. In 600 s of the traces, this many of 3,000 channels exceeded an
envelope of mean + A deviations and burst + B seconds at one deviation:

| A, B | 4, 8 | 4, 16 | 6, 16 | 8, 16 | 8, 24 |
| --- | ---: | ---: | ---: | ---: | ---: |
| channels | 129 | 12 | 9 | 4 | 0 |

## What it found

- The first full-size run had 279 refusals and 5,339 link-epochs above their reservation, although the plan at time 0
  looked valid. The cause was a sizing function that could fall when a channel was added, so a link that held the
  planned set refused a subset of it.
- With aligned keyframes the same run had 975 late pairs (489 ms); random phases had none (283 ms).
- On 120 random tiny networks with tight capacities, 13 had an epoch that lowered a link's queueing budget before the
  capacity for it was free.

## Agreement with a live run

`python -m benchmarks.simulator_accuracy` on the `baseline` commit's run of curlew-300 without faults. The simulated bill
is 319.12 and the live one 326.74, a difference of 2.3%. A 90 s run that overloaded its 20 cores, and failed, differed
by 3.3%. The simulator is low both times. The likely cause is its start: it plans the initial demand at once, whereas
live viewers arrive over a warm-up and get trees that were extended one site at a time (trunks 122.0 against 119.6).

The delay check was optimistic by a factor of two, and I had expected it to be pessimistic, since it charges each hop
the planner's 99th-percentile scheduling delay. But 300 nodes on one machine lengthen their tick from 5 to 25 ms, which
that model does not include.

| delay, ms, of the pair at percentile | 50 | 90 | 99 | 100 |
| --- | ---: | ---: | ---: | ---: |
| simulated | 51 | 91 | 131 | 198 |
| live, p99 of keyframes | 152 | 247 | 297 | 386 |
| simulated, plus the longest tick at every node | 199 | 337 | 376 | 440 |

Each check now reports both cases. The second is not fitted: it adds the node's own `MAX_TICK_S`. It does not decide the
exit status, because it would reject deep trees that are sound when each node has its own machine. It does not bound an
overloaded machine either: the failed run reached 817 ms. The first case has not been compared with a cluster that has
a machine for each node.

### With video

`--warm-up` starts the simulated cluster empty, as a live run does. With the traces, the simulated bill is 2.9% low on
curlew-24 and 0.8% low on 12 edges with 80 channels; an earlier run of the latter, before the lanes' layout waited for measured
channels, was 5.7% low. Gradual demand did not explain a run of three metros on noisy machines, which cost 5,300 to 6,600:
the simulator gave 4,365 with the warm-up and 4,299 without. That run also had about 35 changes of availability, which the
simulator does not model. The second delay case is now the option `--node-delay-ms`.
