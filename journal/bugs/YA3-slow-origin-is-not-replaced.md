# YA3: a slow origin was never replaced

- **Found by** an independent tester (a model).
- **Symptom.** An origin ran for half of each second, for 15 s. Its eight streams ended 25 times, although the backup origin was healthy. A full stop failed over in 1.3 s.
- **Cause.** Repeated stalls of over 0.4 s end the streams that lose frames, and are too short for a verdict. The planner replaced a slow origin only after a child had shed streams for bandwidth.
- **Fix.** A node whose stalls end streams reports itself among its shed sources, at once. For an origin, that suffices for a failover, unless the successor reports the same.
  Waiting for the planner's confirmation of an overload, 3 s, would be too late. A switchover would give no gap, but waits for a keyframe while streams end.
- **Result.** The tester's script fails over after 1.7 s, and ends no stream.
- **Cost.** A stall of over 0.4 s within 4 s of another stall now gives the channel's viewers a gap marker, even if the origin then recovers.
- **Test.** `tests/virtual_time/test_slow_origin.py`.
