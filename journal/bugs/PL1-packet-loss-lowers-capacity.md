# PL1: packet loss gives an idle link a measured capacity

- **Found by** an independent tester (a model), with 0.5% loss over the kernel's TCP.
- **Symptom.** Joins were refused, and streams ended, in 3 of 5 runs.
- **Cause.** Inferred: a passing queue was shed without evidence, and both that and each failed probe renewed the measurement.
- **Fix.** [Only the detector writes it](../shortage-evidence.md).
- **Result.** The finder's script passed its one run. It had failed 3 of 5, so that is weak evidence.
- **Cost.** A real limit is measured again after 10 minutes without new evidence.
- **Test.** `test_queue_does_not_renew_a_measured_capacity`. Virtual time has no packet loss.

## The remainder

`test_no_feasible_join_is_refused[packet loss]` still failed in about 1 of 65 runs. With 1.5 to 1.8% loss it fails in a third, always while new connections ramp up. Traces showed two causes.

- **A passing queue made the next probe strict.** A relay refuses a request while its link is overloaded, which needs no evidence. The child recorded that as a failed probe,
  so its retry was not admitted at the deadline, and a lossy path always has some backlog. Now only the end of a granted subscription counts.
- **A false measurement outlasted its refutation.** One link was measured at 10.6 Mbit/s, and carried 35 to 46 within the next 0.3 s. Only 2 s without a queue could refute a limit.
  Now the bytes since the evidence do, spread over their duration and their longest lag, so that the burst after a retransmission proves nothing. A probe whose limit is refuted becomes doubtful.

| code, with 1.8% loss, first round of joins | runs with a refusal for a probe | for real delay |
| --- | --- | --- |
| the second change alone | 3 of 10 | 0 |
| both | 0 of 14 | 1 |

The sender could also veto evidence while BBR is in STARTUP with an uninflated round trip and few losses. That was not tried.

**What remains.** At such a loss rate, a cold connection can really delay a frame beyond the bound (VT7).

**Tests.** `test_doubtful_join_is_admitted_at_its_deadline_although_a_passing_queue_has_refused_it_once`, `test_only_a_higher_rate_refutes_a_measured_capacity_while_its_queue_lasts`.
