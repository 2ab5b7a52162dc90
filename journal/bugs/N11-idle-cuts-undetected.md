# N11: cuts of idle trunks went undetected

**Found by** an independent tester (a model).

**How it showed.** A repair tried two trunks that had been cut for 10 s, and its streams ended beside a working path.

**Cause.** The leader probed only after a suspicion, and an idle link causes none.

**Fix.** The leader probes each trunk every 2 s. After a failure it repeats the probe with a second pair, a witness and a ping.
These probes have three times the usual timeout, so that a queue does not make a trunk lost, and they make no node lost.

A cut that was under 5 s old could still be chosen. While a suspected trunk's probes are overdue, the leader therefore also investigates
the ten nearest trunks that lead to the reporter. Their verdicts count only if that trunk is lost and one of them works.

**Cost.** One TCP connection per trunk every 2 s, and at most 100 a second.
`test_idle_cluster_sends_no_probe` asserted the cause, and now bounds the rate.

**Test.** `tests/end_to_end/test_undetected_idle_trunk_cuts.py`, and `test_cut_trunk_that_nobody_reports_is_lost_and_returns`.
