# D5: a drain or a throttle found no alternative in a ring

**Found by** an independent tester (a model). `drain` exited 1 beside an idle path of 115 ms, and a throttled trunk kept its channels.

**Cause.** A tree's delay bound, which is tighter than the channel's, came from the fastest path, through the avoided trunk. Each channel
also got one attempt, regardless of capacity.

**Fix.** The bounds of primary and standby trees come from the path around the avoided resources. `routing/evacuation` retries the remaining
channels on the trunks with capacity and then on the graph of nodes, and `drain` waits for it.

**Still open.** The live test failed once beside other load: one stream ended with `delay` after 2.01 s.

**Cost.** Detours are longer and cost more than the avoided path.

## Streams still ended once under the throttle

On the virtual clock, 41 streams ended in 24 runs (20 to 85%, FIFO and fair queues). None does now.

| cause | fix |
| --- | --- |
| A link that sent only replayed frames carried no heartbeat, so the standby's link seemed to lag. With two short paths, the edge vetoed the detour. | Replays carry heartbeats. This alone left 26 ends. |
| Moved channels returned over the same trunk, whose constant rate looked like a full ingress. The edge then reported no lag. | That test waits 0.8 s after the first move off a trunk. |
| A move to the detour waited for a replay over the throttled trunk. | It does not wait on a slow path. |
| Live frames waited for the replay on eight hops until after the stream's deadline. | A new route shortens the replay to the slowdown's deadline. A slow trunk gets the replay budget of a cut one. |
| On real processes, a move 2 s after the fault caused a gap: its reordered frame inherited the outage's expired deadline. | That deadline does not apply during a move. |

Shortening every repair's replay by the link's lag was undone: it ended streams whose capacity had returned.

**Cost.** Temporary rate can double the bill for 2 s after a trunk is found slow.

## On a busy host (open)

With two of these clusters and four busy loops on 4 CPUs, 5 of 6 live runs failed. The lag is noticed after 0.63 s, and the first move shares the trunk.
The epoch arrives after 1.1 to 1.2 s, and the eight hops have granted after 1.45 to 1.6 s. The replay's rate follows up to 0.3 s later, and the streams
end at about 2 s. In 2 of 14 runs, the move to the new primary parent instead caused a gap of one frame just after 2 s.

Failed attempt: a standby that loses a repaired channel on a slow path limits its own replay to 1 s after the child's request. 6 of 8 runs still failed.

**Tests.** tests/planning/test_drains.py, tests/end_to_end/test_throttled_ring.py, `test_throttled_trunk_of_a_ring_ends_no_stream` and
`test_move_soon_after_an_outage_loses_no_frame`.
