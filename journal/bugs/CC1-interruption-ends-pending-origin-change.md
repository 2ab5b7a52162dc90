# CC1: a short interruption stopped a channel whose new origin had no publisher yet (partly open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** After `apply` named a new `origin`, a pause of the old one for 1.2 s, or a stall of its publisher, moved the channel. The only publisher got 409
  `wrong_node`, and viewers got no further frame.
- **Cause.** A publisher that was 0.7 s late, or whose origin was lost, counted as absent. A replaced origin is never selected again.
- **Fix.** Origins report `stalled_channels`. A replaced origin keeps its channel while its latest report has a publisher, until the new origin has one.
- **Cost.** An optional field of the report. If the old origin never returns, the new one's publisher starts with a failover.
- **Open.** An origin that `apply` has also removed still leaves at its loss. Otherwise the removal of a destroyed machine would not complete without a new publisher,
  which `test_removed_origin_serves_until_its_handover_or_its_loss` forbids.
- **Test.** `tests/end_to_end/test_pending_origin_change.py`.
- **Failed attempt.** The removed origin kept its channels for 4 s after its loss. A pause of 2 s then kept the publisher. It was undone: the plan refuses the channels' viewers meanwhile, which that test forbids,
  the topology's transition removes the lost node after about 2 s regardless, and any grace only moves the threshold. Nothing tells a paused machine from a destroyed one.
