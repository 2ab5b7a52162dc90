# CC3: an origin that was safe to stop served a channel's next broadcast

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After a drain, one broadcast ran at the backup origin and ended. A later publisher at the drained origin was then served.
  The same happened to a channel that the drain had handed over.
- **Cause.** `is_closed` ends when the channel starts, and only `drain` and `apply` set it.
- **Fix.** The planner closes a channel whenever no origin has a publisher of it, and only its inactive origin is drained.
- **Cost.** During a drain, one epoch at each start and end of such a broadcast.
- **Limit.** A publisher that already stands by at the drained origin when the active one disconnects still takes over. That cannot be told from an encoder's fault.
- **Test.** `test_safe_origin_serves_no_channel_that_starts_again` in `tests/end_to_end/test_drained_origin_reuse.py`.

**Closed** by [a change of origin without an epoch in its pause](../origin-switchover.md).
