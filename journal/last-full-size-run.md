# The full size after the last fixes

## Question

Since [the run of 2d35c2f7](where-the-time-goes.md), failure detection, shedding, admission, cold links and changes of origin have changed. One host carries only about 6,000 of the 500,000 pairs.
Do all pairs still pass the cold start, the kick-off, a gateway's crash, a site's pause and the planners' pauses, and has any change made that worse?

The layout is the same, so that the runs compare: 160 machines with 8 vCPUs for the nodes, and three for the planners. Half as many would have no idle time during the faults. One run is planned.

## Result

One run of f7487fd8 with seed 94, with the load, faults and terms of [the earlier tables](where-the-time-goes.md). It took 180 core-hours, half of them for the machines' start. No frame was wrong or out of order, and no process exited by itself.
**The machines had half of the earlier steal, so the gain is not the product's alone.**

| | 2d35c2f7 | f7487fd8 | required |
| --- | ---: | ---: | ---: |
| frames within 400 ms, from time 0 | 98.1% | **99.84%** | 99.9% |
| streams ended | 171,119 | 4,669 | only on starved machines |
| refusals in the cold start; afterwards | 498; 82,967 | **32,819**; 543 | 0 |
| nodes' CPU time over their kernel time, from time 0 | 3.0 | 2.5 | 2.5 |
| busiest frontend, cores | 0.55 | 0.55 | 0.5 |
| Atlanta's pause: p99 until live frames, s | 3.8 | 3.0 | 1.4 |
| steal from time 0 | 12% | 6% | |

| phase, times in s | streams | limit | median | p99 | half of the machines | 90% | last |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| cold start | 500,022 | 0.4 | 0.86 | 2.6 | 4.8 | 19 | 33 |
| later joins, with the kick-off | 39,874 | 0.2 | 0.21 | 0.64 | 0.54 | 1.3 | 6.5 |
| the gateway's crash: streams interrupted for over 0.6 s | 171 | 0.4 | 0.27 | 1.9 | 1.9 | 1.9 | 1.9 |
| Atlanta's pause: the same | 79,283 | 0.7 | 1.0 | 3.0 | 1.4 | 2.7 | never (1 stream) |
| the planners' pauses: the same | 0 | | | | | | |
| interruptions that did not begin in a fault's first 2 s | 17,334 | none | 0.76 | 2.4 | 1.2 | 2.5 | 4.4 |

| cores of 1,304 | nodes compute | nodes in the kernel | clients | network | steal | idle | nodes wait for a CPU | busiest edge; frontend; planner |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | --- |
| cold start | 170 | 57 | 37 | 160 | 97 | 777 | 20 | 0.39; 0.79; 1.73 |
| from time 0 | 100 | 68 | 43 | 197 | 83 | 805 | 12 | 0.29; 0.55; 1.19 |
| 4 s from Atlanta's pause | 149 | 74 | 46 | 189 | 79 | 759 | 31 | 0.56; 0.60; 1.51 |

The wait for the disk was under 1 core. Of the ends, 2,555 followed Atlanta's pause, and 2,084 came in two short episodes without an injected fault. No storm lasted.

**Why the last ones were last.** After Atlanta's pause, the last tenth of the machines had as many pairs as the rest, but 4.0 instead of 2.9 busy cores and 0.9 instead of 0.5 stolen ones.
In the later joins they had twice the steal.

## The cold start was slower, and the cause is not established (CS1)

Its median join took 0.86 s instead of 0.21, and nearly all of its refusals named a link's limit. So most joins seem to have waited for an epoch, on all machines and until the cold start's end.

Two machines with 15 edges could not reach about 70 others when the run began. The leader changed its sets of dead links and partitioned edges about 350 times in the first 15 s, and those steps took 0.2 to 0.4 s.
That is the likeliest cause, but the joins stayed slow after the changes had stopped. Three comparisons with 2d35c2f7 on one host found no difference:

| comparison | 2d35c2f7 | now |
| --- | --- | --- |
| the engine alone: joins that their primary parent admits after 5.5 and 14.5 s | 62%, 92% | 62%, 92%; 67% and 91% with three lost edges |
| `benchmarks.epoch_latency curlew --load cold`: a blocked join, median and p99 | 0.15, 0.40 s | 0.15, 0.42 s |
| virtual time, 12 edges that gain 100 pairs a second: median first frame | 0.12 to 0.16 s | 0.12 to 0.16 s |

None of them has dead links. The run was not repeated on healthy machines.
