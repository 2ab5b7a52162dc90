# RO3: a bottleneck that drops packets gives no evidence

- **Found by** an independent tester (a model), as a regression of [the rule of evidence](../shortage-evidence.md).
- **Symptom.** Behind BBR, 35 ms and a tail-drop queue at 90% of the load, all streams were late and ended after 3.5 s. Priority 1 had 19 ends in 10 throttles, against none in the release.
- **Cause.** The bytes paused for 0.1 s at each retransmission, which disqualified the period of 0.4 s. The longer one required a lag of 0.4 s.
- **Fix.** Longer periods apply from a lag of 120 ms, and ignore the pauses once the lag has outlasted them.
- **Also.** The same tester read that an emptied update queue could keep its backlog's start, and so refuse joins. It now forgets it.
- **Result.** In 8 throttles of each, side by side, the first `end` comes after 2.0 to 2.2 s, against 1.8 to 2.0 s in the release. But 78 streams ended against 37, and 6 of priority 1 against none.
- **Tests.** `test_bottleneck_that_drops_packets_is_measured`, `test_backlog_ends_with_the_last_channel`.
