# G12: drained origin serves added channel

- **Found by** an independent tester (a model).
- **Symptom.** An origin that `drain` had called safe to stop served a channel that `apply` added later. The same happened if `apply` made it
  the `origin` or `backup_origin` of an idle channel.
- **Cause.** Only the drain request set `is_closed`, and a handover cleared it.
- **Fix.** The epoch of an `apply` closes each channel that it gives to a drained origin, unless a drained origin is publishing it. An idle channel
  that is handed over to a drained origin is closed too.
- **Cost.** Such a channel is refused until `undrain`, or until an origin in service has a publisher.
- **Tests.** `test_safe_origin_serves_no_channel_that_*` in tests/end_to_end/test_replaced_machines.py and test_drained_origin_reuse.py.
