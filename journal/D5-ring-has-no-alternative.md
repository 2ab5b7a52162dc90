# D5: a drain or a throttle found no alternative in a ring

**Found by** an independent tester (a model). `drain` exited 1 beside an idle path of 115 ms, and a throttled trunk kept its channels.

**Cause.** A tree's delay bound, which is tighter than the channel's, came from the fastest path, through the avoided trunk. Each channel
also got one attempt, regardless of capacity.

**Fix.** The bounds of primary and standby trees come from the path around the avoided resources. `routing/evacuation` retries the remaining
channels on the trunks with capacity and then on the graph of nodes, and `drain` waits for it.

Under the throttle, streams still ended after 1.75 s, because the edge first repaired to a standby behind the same trunk. A gateway now
notices that its first move took rate from its own link, and tells the standby that the trunk is full. The planner treats a slow trunk
like a lost one when it grants rate for repairs.

**Still open.** The live test failed once beside other load: one stream ended with `delay` after 2.01 s.

**Cost.** Detours are longer and cost more than the avoided path.

**Tests.** tests/planning/test_drains.py; tests/end_to_end/test_throttled_ring.py for the open part.
