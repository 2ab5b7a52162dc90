# DF6: a handover after a slow first epoch pauses for up to 1.35 s

- **Found by** a comparison of the documented pause, about 0.8 s, with the cost of the fix of [K24](K24-late-gop-after-handover.md).
- **Cause.** The second epoch lies in the pause, after the 0.4 s in which the last frame reaches every edge.
- **Not fixed.** A shorter pause misses the keyframe, which is K24's late GOP. Avoiding both needs the trees of both origins at once, which was not attempted.
- **Test.** `test_pause_after_a_slow_first_epoch_*` in `tests/node/forwarding/test_handover_deferrals.py`, an expected failure.

**Closed** by [a change of origin without an epoch in its pause](../origin-switchover.md).
