# B13, B14, J7: a verdict waited for its slowest prober

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** The failover of a silent origin took 1.8 to 2.1 s instead of 1.0 s, and all streams ended. The origin's site had one trunk of 150 ms (B14), or one of
  its children had stalled several times (B13).
- **Cause.** An investigation awaited every probe, whose timeout grows with the prober's distance and with its own scale.
- **Fix.** After 1.5 probe timeouts, the failures of two sites, or of a node in the suspect's site, decide beside an unanswered ping.
- **J7, a regression** that a second tester (a model) showed: an origin that cuts left with one long trunk was lost, and a viewer on that trunk got a gap.
  A site that watches a channel of the suspect and does not report it is now awaited.
- **Cost.** If that trunk is idle or only carries transit, the node can be lost until its tunnel answers a ping.
- **Tests.** `test_node_verdict_waits_for_no_prober_*` and `test_distant_site_that_still_receives_frames_is_awaited` in `tests/controller/test_failure_detector.py`.
