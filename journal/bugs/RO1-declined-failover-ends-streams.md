# RO1, RO2: a declined failover still ends the streams

Found by an independent tester (a model), in the fix of [FA14](FA14-failover-to-full-trunk.md).

**Symptom.** If the backup origin lacked capacity, a silence of over 1.6 s ended every stream with `no_publisher`. That included the viewers whom the backup could
carry, which 9b0c0df9 had kept. After an encoder's reconnection, a waiting channel then took their trunk.

**Cause.** An origin ends the streams of a silent channel whose other origin has a publisher, because it assumes that no planner has answered. FA14's script stalls for only 1 s.

**Fix.** The assignment of a declined failover is blocked, and its origin then sends plain keepalives while it has a leader. The successor must keep
most viewers only in the first trial. About 1 s after the last frame, any viewer suffices. The same trial applies to a stall during a
blocked drain or `apply`, which had moved the channel at once (LC3).

**Cost.** A silence of over 1 s ends the streams that the successor cannot carry, if it can carry any.

**Tests.** `tests/planning/test_admission_order.py::test_only_a_lasting_stall_fails_over_for_a_minority` and
`tests/node/core/test_origin_changes.py::test_silent_channel_keeps_its_streams_while_the_plan_blocks_its_failover`.
