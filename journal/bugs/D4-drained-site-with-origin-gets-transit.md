# D4: a drained site with an origin got transit traffic

**Found by** an independent tester (a model). The next full plan routed through a site that was safe to stop.

**Cause.** One price for each trunk served all origins, so a site with an origin was exempt from avoidance.

**Fix.** Avoidance is computed for each root site. Only trees that start in the site may leave it, and the origin sends those itself.

**Cost.** Up to ten more shortest-path searches for each root site and change of availability, while anything is drained or slow.

**Tests.** tests/planning/test_drains.py.
