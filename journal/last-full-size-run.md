# The full size after the last fixes

## Question

Since [the run of 2d35c2f7](where-the-time-goes.md), failure detection, shedding, admission, cold links and changes of origin have changed. One host carries only about 6,000 of the 500,000 pairs.
Do all pairs still pass the cold start, the kick-off, a gateway's crash, a site's pause and the planners' pauses, and has any change made that worse?

The layout is the same, so that the runs compare: 160 machines with 8 vCPUs for the nodes, and three for the planners. Half as many would have no idle time during the faults. One run is planned.
