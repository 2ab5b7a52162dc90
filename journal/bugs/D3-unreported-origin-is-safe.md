# D3: an origin without a report was safe to stop

**Found by** an independent tester (a model). After a restart of the planners without frontends, `drain` exited 0 for the origin of every
stream.

**Cause.** A missing report was read as an empty list of published channels.

**Fix.** The origin, and both ends of each link out of the target, must report an epoch from after the drain. `detour_parents` shows the
channels that still use such a link.

**Cost.** Without reports, `drain` waits for its timeout.

**Tests.** tests/controller/test_drain_safety.py.
