# TH4: the planner avoids the parent of a throttled relay, and moves streams onto that relay

**Finder.** `test_relay_is_slow_and_then_throttled[periodic]`, once in CI.

**Symptom.** 3.8 s after a relay was throttled, a channel that had never passed it was 0.8 s late in two other sites.

**Search.** 93 runs on real processes did not repeat it. The test's scenario on virtual time (`core_count=4`, `cpu_time_scale=2`, `jitter_ms=1`) did, with the load's seed 65.
Wrong guesses were a blocked write to the event log, and a return to the primary parent after its avoidance.

**Cause.** The edges of a site relay different channels to each other. So the throttled relay's children reported it as a lagging sender, and it reported one of them,
from which it shed a channel. Both were suspects, and each link was attributed to its target. The healthy parent was confirmed first, which used up the nodes that a small
network may avoid. The plan then made the throttled relay the gateway. A child completed its move while the relay had that channel only as an admission probe.

**Fix.**

- Of two suspected ends of a link, the one with more lagging links is short. A node that reports its own overload, or is already avoided, still comes first.
- A parent answers `Prepare` only once its own probe has passed.

| code | failed seeds | seeds with a move onto the throttled relay |
| --- | --- | --- |
| 71e9c119, seeds 10 to 89 | 3 of 80 | 4 |
| with both changes, seeds 10 to 129 | 0 of 120 | 0 |

The first change alone removed the move in all four seeds. The third failure, in seed 45, was a stream at the throttled relay itself that returned 2.29 s after the heal; its cause was not traced.

`search --only throttle --duration 20` fails the same 17 of the seeds 43000 to 43039 before and after, with [PL1's remainder](PL1-packet-loss-lowers-capacity.md) fixed too.

**Cost.** A move can wait up to 1.5 s longer for a parent that is probing.

**Tests.** `test_throttled_relay_is_avoided_instead_of_the_parent_whose_channel_it_sheds`, `test_move_waits_for_the_admission_probe_of_its_new_parent`.
