# RO3: a bottleneck that drops packets gives no evidence

- **Found by** an independent tester (a model), as a regression of [the rule of evidence](../shortage-evidence.md).
- **Symptom.** Behind BBR, 35 ms and a tail-drop queue at 90% of the load, all streams were late and ended after 3.5 s. Priority 1 had 19 ends in 10 throttles, against none in the release.
- **Cause.** The bytes paused for 0.1 s at each retransmission, which disqualified the period of 0.4 s. The longer one required a lag of 0.4 s.
- **Fix.** Longer periods apply from a lag of 120 ms, and ignore the pauses once the lag has outlasted them.
- **Also.** The same tester read that an emptied update queue could keep its backlog's start, and so refuse joins. It now forgets it.
- **Result.** In 8 throttles of each, side by side, the first `end` comes after 2.0 to 2.2 s, against 1.8 to 2.0 s in the release. But 78 streams ended against 37, and 6 of priority 1 against none.
- **Still open.** A trace shows that the burst after a retransmission counts as headroom, which deletes the measurement. Shed channels then pass their probes.
  Three further changes were not kept. The host was busy, and single throttles vary from 2 to 18 ends.

  | change | ends for each throttle | why it was dropped |
  | --- | ---: | --- |
  | none, in 14 throttles; the release, in 16 | 8.2; 5.8 | |
  | Only bursts after the latest queue are headroom. | 8.8 | The first burst of the queue still counted. |
  | A burst is spread over the lag before it. | 9.3 | The measurement lasted longer, but a value that a pause had lowered lasted too. |
  | The grace before shedding starts with the queue, not with its evidence. | 7.1 | Two tests of joins above the real capacity failed. |

- **Tests.** `test_bottleneck_that_drops_packets_is_measured`, `test_backlog_ends_with_the_last_channel`.
