# DF1: a publisher that stood by at a safe origin took over without a fault

- **Found by** a reading of the code for the limit of [CC3](CC3-safe-origin-serves-next-broadcast.md). The first case was then shown on real processes.
- **Symptom.** After `drain` had exited 0, the first viewer of a channel was served from the drained origin, because only that one had a path to it.
  `drain` also called an inactive origin safe while it had a channel's only publisher.
- **Cause.** The failover that interrupts nobody ignored drains, and `drain` checked only the channels that were active at its target.
- **Fix.** That failover selects a drained origin only in the epoch of a new loss. An origin with the only publisher of a channel that is not closed is unsafe.
- **Cost.** Such a viewer is refused until `undrain`, also if an earlier fault has cut the path from the other origin.
- **Not changed.** The publisher takes over when the active one disconnects. The manual promises that, and excepts the removal of something in service.
  `drain` exits 0 after a fault has ended all viewers and they have left, because nothing depends on the target then.
- **Tests.** `tests/end_to_end/test_drained_standby_origin.py`, and `test_inactive_origin_is_unsafe_*` in `tests/controller/test_drain_safety.py`.
