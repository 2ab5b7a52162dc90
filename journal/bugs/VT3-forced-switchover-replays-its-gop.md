# VT3, SW2: a forced change of origin replays its GOP to every viewer (partly open)

**Found by** `relaytree search`. A fault cut some viewers off from their origin. The other viewers were late by 1 s, and behind a nearly full trunk they stayed late until they ended after 10 s.

**Cause of the ends.** A new origin has no tree to poll before its first frame, so it replayed its retained GOP without knowing the paths.

**Fix.** The planner computes the longest replay that every trunk and egress of the new tree drains in 5 s, if all moved channels replay at once (`OriginAssignment.max_replay_ms`).
With an older keyframe, the origin starts at the next one, if that is due within 2 s. It applies to a failover of MPEG-TS too.

**Gain.** Behind a trunk of 1.08 times the channel's rate, the unaffected viewer had a delay of 1.03 s in one phase, and ended in another. It now pauses for 0.7 and 1.1 s, with a delay of 0.02 s.

**Cost.** The interrupted viewers wait for that keyframe too: their pauses were 1.7 and 2.1 s, so the second exceeds the 2 s. One field in an assignment.

**Open: the lateness on wide paths.** All edges carry the same numbered frames, and a viewer without a gap marker must continue at a keyframe. Let the successor be able to start *d* after the fault,
with a keyframe of age *a* and a GOP of *G*. That keyframe is late if *a* exceeds the delay bound. The next one misses the 2 s if *d* + *G* − *a* > 2 s.
With *G* = 2 s, both hold for *a* between 0.4 s and *d*, and *d* is 0.6 to 0.9 s after a cut. No choice at the origin avoids that range.

Today the origin replays up to *a* = *G* − 0.5 s, because it does not know *d*. Two sources of *d* were examined, and neither was built:

| source | problem |
| --- | --- |
| the deadline of a child's request for lost frames | A relay merges it with its own later deadline, so it does not reach the origin. |
| the time of the planner's first report of a suspicion | It omits delayed reports and slow epochs, and then turns a late GOP into a silent stall. With margins for those, it gains about 0.5 s after a crash and nothing after a cut. |

**Tests.** `test_forced_switchover_replays_no_gop_that_a_full_trunk_cannot_drain` in `tests/virtual_time/test_origin_switchover.py`. The lateness is an expected failure there and in `test_stored_scenarios.py`.
