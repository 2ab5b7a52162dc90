# K3: a repair waited for a parent that the node itself had excluded

- **Found by** an independent reviewer (a model), by reading. On the virtual clock, two paths of one edge were throttled to 40% for 0.7 to 1.2 s.
  10 of its 12 streams ended after the capacity had returned.
- **Cause.** With two short paths, overload control vetoes a detour to the backup parent. That parent stayed the first choice, so the
  primary parent was never asked again.
- **Fix.** After a veto, a repair considers its other parents, each with the same check. No stream ends at 40%. At 20%, 2 or 3 end instead of 11.
- **Test.** `tests/node/forwarding/test_vetoed_parents.py`.

A relay that was throttled to over half of its traffic also kept its children until their streams ended, because only a collapse counted as lost
capacity. A link now remembers the rate that it has carried without a queue, and a lasting shortage below that rate moves its channels.
`test_streams_leave_a_moderately_throttled_relay_within_two_seconds` has seven seeds.
