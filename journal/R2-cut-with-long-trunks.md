# R2: a cut on long trunks ends streams (open)

**Found by** an independent tester (a model).

**How it showed.** With 90 ms trunks, one cut ended streams that had a detour within their bound.

**Cause.** The report, the probes and their results, the majority's acknowledgement, the epoch, the new links and the
subscriptions cross the long trunks one after another.

**Fix.** Attempted. A trunk's verdict no longer waits for distant witnesses or other pings, but both streams still end. By
estimate, a verdict without any probe would hardly suffice either: the suspicion takes 0.2 s, the report, the majority and the
epoch 0.18 s each, a new link 0.36 s and the subscriptions 0.54 s, which leaves 0.06 of 1.7 s. The detour probably has to be
reserved before the cut.

**Test.** `tests/end_to_end/test_cut_with_long_trunks.py`, expected to fail; `test_trunk_verdict_waits_for_no_ping_or_witness`
passes.
