# D5: a drain or a throttle found no alternative in a ring

**Found by** an independent tester (a model). `drain` exited 1 beside an idle path of 115 ms, and a throttled trunk kept its channels.

**Cause.** A tree's delay bound, which is tighter than the channel's, came from the fastest path, through the avoided trunk. Each channel
also got one attempt, regardless of capacity.

**Fix.** The bounds of primary and standby trees come from the path around the avoided resources. `routing/evacuation` retries the remaining
channels on the trunks with capacity and then on the graph of nodes, and `drain` waits for it.

Still open: under the throttle, the epoch with the detour is saved after 0.95 s, but streams can end once, after 1.75 s. The edge has first
repaired to a standby behind the same trunk, and a gap on a slow path becomes `end`. Their retries are served.

**Cost.** Detours are longer and cost more than the avoided path.

**Tests.** tests/planning/test_drains.py; tests/end_to_end/test_throttled_ring.py for the open part.
