# R12: streams end after a site and then the planners fail (open)

**Found by** an independent tester (a model).

**How it showed.** On about 300 nodes, streams ended with "its repair was refused" although a path had capacity.

**Cause.** Not traced. The message is the last refusal of any parent, so it also appears when the standby's link is full and the
repair epoch is merely late; `N5-tunnels-open-too-slowly.md` shows it with a verdict after about 2 s.

**Fix.** None. `tests.support.forwarding.cluster_faults` did not reproduce it on curlew-300 with seed 61, with a verdict at 0.7 s
and the planner stopped at 1 s (four sites) or 0.77 s (three). That model has no election and no CPU limit, and observes only 3 s.

**Test.** None; it has not been shown on a small cluster.
