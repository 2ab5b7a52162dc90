# DM3: a failover to a recently paused origin ends its streams

**Finder.** An independent tester (a model), on real processes.

**Symptom.** The standby origin paused twice for 0.5 s, and the active one was isolated 0.7 s later. All viewers got `end` with `capacity`, although they could
resume 0.1 s later. One pause, or 2 s more before the isolation, gave only the gap marker.

**Cause.** Read from the code: for 2 s after repeated stalls, `OverloadState.is_stalling` marks a node's channels as slow. `ChannelFeed._write_output` turns every gap
on a slow path into `end`, also the one that a failover always has.

**Open.** No fix was attempted. Exempting that gap must not let one come over 2 s after a throttle of the former origin.

**Test.** An expected failure in `tests/end_to_end/test_idle_successor_faults.py`.

**Closed** by [a change of origin without an epoch in its pause](../origin-switchover.md).
