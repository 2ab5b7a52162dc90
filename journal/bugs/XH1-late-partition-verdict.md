# XH1 to XH3: the verdict on a partition inside a site is too late (XH1 is open)

**Found by** an independent tester (a model), on real processes, twice each.

| ID | trigger | cause | fix | verdict on virtual time |
| --- | --- | --- | --- | --- |
| XH1 | trunks of 100 ms | The second attempt repeated the witness's probes, which take 0.8 s with their request and result. | It shares those of the first attempt while they still run. | 1.56 s before, 1.29 s after |
| XH2 | a gateway's pause of 0.9 s, 2 s earlier, with trunks of 30 ms | That node suspects its parent 0.3 s later than the others, and is blocked only after 1.2 s. | Once another edge's verdict names its parent, one attempt suffices for an edge whose viewers have no live data. | 1.3 s before, 1.0 s after |
| XH3 | a site 10 ms from the origin, with neighbors 180 ms away | The choice of the witness ignored the trunk's delay. | The nearest sites are preferred. | 1.7 s before, 0.75 s after |

- **Failed.** The wait of 0.1 s for the second probe could overlap the first one's timeout, but then one failed probe made an edge partitioned. For XH2, one attempt alone gained nothing, because the verdict still waited until the edge was blocked.
- **Open.** Streams still end behind trunks of 70 ms or more. At 100 ms, the edge's own failed probe reaches the leader after 1.14 s, and the epoch and the new link take about 0.8 s. A fix would require a link over the trunk before the partition.
- **Cost.** An edge that would have found another local parent can be fed over a trunk until it reaches its parent again.
- **Tests.** `tests/virtual_time/test_partition_inside_site.py`. Its case of 120 ms is expected to fail.
