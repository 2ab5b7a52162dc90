# XE4: SIGTERM during a stall of both encoders gave a gap

**Found by** an independent tester (a model), on real processes.

**Cause.** A stopping origin waited only for the channels whose publisher was sending, so it exited at once.

**Fix.** It also waits for a stalled publisher's channel, with the same timeouts. The script gives no gap marker.

**Cost.** The exit of an origin with a stalled publisher and a backup can take as long as with a sending one.

**Test.** `test_stopping_origin_waits_for_the_end_of_a_short_shared_stall` in `tests/virtual_time/test_origin_switchover.py`.
