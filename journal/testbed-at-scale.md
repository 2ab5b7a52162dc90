# The test bed with 1,216 nodes

**Problem.** At this size an emulator exited at its descriptor limit, and the checker had not finished after three minutes.

The input was one run of `curlew-1200` that collapsed in its warm-up: 90,000 refusals, 443,000 closed subscriptions, and three emulators that
exited with EMFILE. Each figure is one run on a busy machine.

## Checker

Nearly all of the time went into the proof that a refused request had a path.

| change, cumulative | result |
| --- | --- |
| none | 18 ms a proof under the profiler; 5,100 proofs in 100 s |
| Drains are resolved once for each set of targets (11 ms a proof). Each second's graph is built once, and a site's new links are expanded once. | 1.4 ms a proof under the profiler; 39,000 in 70 s |
| The search ends at the first path within the bound, instead of the fastest. | `verify` takes 35 s in all, without the profiler |

The former search and this one agreed on whether a path exists in 5,400 random queries on the histories of failed seeds; 1,195 had none.
Checking the load workers' files in parallel was not needed. Refusals without a planner majority still scan all links, and were not measured.

## Emulator and weights

| change | reason | own gain |
| --- | --- | --- |
| At EMFILE, new connections wait or are reset. | An exit cut every link of 76 nodes, so no recovery could be observed. It logs `descriptor_limit_reached`. | not measured |
| The tick grows beyond 350 processes, to 3.5 ms at this size. | The tick of 1 ms was most of an emulator's time. It adds up to twice its duration to a hop. | not measured |
| The weight balancer takes at most 5% of a core. | It took a quarter of one. | not measured |
| Emulators, load workers and the control plane can outweigh any node. | A frontend got 0.2 core on a saturated host, and publishers had the weight of a leaf. | not measured |

## Warm-up

A cold join takes about 35 ms of the host's CPU time at this size, over all nodes of its paths, their epochs and reports. So the warm-up's 500 joins a second
would take over half of 32 cores. Beyond 350 nodes that rate falls in proportion, to 144 a second here. With that and [cheaper nodes](whole-network-cpu.md),
`curlew-1200` left 17 to 32% of the host idle, and its 2 million frames were checked in 12 s. It has not passed:

| run | result |
| --- | --- |
| before quiet links were probed | The cut trunk ended 2 of 160 streams. No other violation. |
| after that, beside 4 or more cores of other load | Invalid: the host saturated during the kick-off. An unchanged emulator took 22% longer for the same messages. |
| the same, with 9 to 30% of the host idle | The cut ended 2 of 191 streams; its verdict came after 0.86 s, and its epoch after 1.02. One wrong `late` record, from the keepalive time of a move's grant, is fixed since. |

The probes' timeouts grow with the wait for a CPU, which probably took back what the earlier start gained.
