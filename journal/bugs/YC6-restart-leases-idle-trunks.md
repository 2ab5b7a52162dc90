# YC6: a restart of the whole cluster leases idle trunks (open)

**Finder.** An independent tester (a model).

**Symptom.** Three leases of 100 Mbit/s carry 2 Mbit/s through a transit site. After the upgrade's restart, two further trunks were leased for 30 days, and the monthly bill rose from 75 to 195. It also happened without viewers.

**Cause.** A planner that runs while the transit site's edges are stopping, or have not yet started, routes around them. A trunk's first lease is [never deferred](XF1-XF2-brief-demand-raises-lease.md), and headroom alone suffices for it.

| order | bill afterwards |
| --- | ---: |
| stop the planners last | 195 |
| stop them first; the transit edges start 3 s after all others | 195 |
| stop them first, and start them 10 s after the transit edges, which start 8 s after the others (one run) | 75 |

**Workaround.** The upgrade step now stops the planners first and starts them last.

**Not built.** Deferring a first lease that only headroom requires, while a node is lost. The sites behind a lost transit site would then have no join headroom and no failure spare on their only path,
which breaks the promise for planner outages, as a similar deferral did in [YF1](YF1-YF2-deferred-rise-breaks-planner-outage.md).

**Test.** `test_brief_loss_of_a_transit_site_without_viewers_leases_no_idle_trunk` in `tests/planning/test_leases.py` is expected to fail.
