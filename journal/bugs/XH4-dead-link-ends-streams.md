# XH4: one dead link to a gateway ends its streams

- **Found by** an independent tester (a model), with a packet filter between an origin and the gateway of a site with two edges: 6 of 6 runs at 30 or 60 ms, and none at 10 ms.
- **Cause.** The two probe rounds follow each other, so the verdict takes 1.5 s at 30 ms and 2.05 s at 60 ms.
- **Open.** No fix was tried. The 2 s case of `test_joins_avoid_a_dead_link` supplies the verdict after 1.2 s, so it holds only for short trunks. No test covers the path from the detector to the planner.
