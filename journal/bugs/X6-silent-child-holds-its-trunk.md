# X6: a paused relay held the trunk that its repairs needed (partly fixed)

**Found by** a developer (a model), on real processes.

**Symptom.** Two sites had full trunks of 22 Mbit/s and 100 ms, and 11 of 18 pairs had no failure spare. A relay's pause ended a stream with
"its repair was refused" in 3 of 7 runs, although the next plan served every pair.

**Cause.** The repair's epoch set the limit of the link to the relay to 0. Its sender kept the subscriptions until the child had been silent for 3 s, and
reported their rate until then. In a traced run, the verdict came after 1.0 s, and the new link got its reservation after 2.6 s.

**Fix.** A sender closes a link with a limit of 0 after 1.2 s of silence, which is one missed ping. Of 48 simulated pauses behind trunks of 10 and 100 ms,
7 ended a stream before, and 1 after.

**Cost.** A child that still uses such a link, and delays a ping by 0.2 s, repairs instead of finishing its move.

**Remains.** If the last ping just preceded the pause, the release takes 1.2 s, and its epoch and the subscriptions can be too late on 100 ms trunks.
A shorter timeout would close the links of working children, which ping once a second.

The case itself still ended streams in 2 of 4 runs. The release followed the verdict by 0.3 s in both, but the verdict took 1.4 s (1.0 to 1.8 s in all four).
A link *from* the relay can also stay reserved for over 1.4 s after the verdict, probably while its target's handshake of an earlier epoch is pending.

**Dropped attempt.** A verdict that waits for no distant witness, once a reporter in the suspect's site has failed its probe, passed a unit test. It showed
no improvement on real processes, and was not kept.

**Test.** `tests/planning/test_paused_relays.py`.

## Second fix

Simulations with verdicts after 0.7 to 1.05 s showed three more causes.

| cause | fix |
| --- | --- |
| The target's handshake with the paused relay was pending, so it did not report the link as closed. The release came 1.6 s after the verdict. | A limit of 0 abandons the handshake. |
| The target kept the silent connection until its timeout of 1 s. | The epoch with that limit closes it. |
| Each epoch cancelled a pending repair at a third source, sometimes just before its grant. | It continues unless the epoch changes a parent or raises a parent's limit. |

Of 96 pauses, 4 ended a stream before, and 1 after. That one is the expected failure: its releases take six epochs. A variant that did not retry the parents
directly after the third source's answer passed it too, but can delay a raised parent by a backoff. The case was not repeated on real processes.

**Another failed attempt.** A release that does not wait for the refill of the paused sender's token bucket planned the last raise after 1.32 s instead of 1.46 s.
The simulated stream still ended after 1.59 s.

## Third fix

[DK1](DK1-replay-outlasts-its-stream.md)'s fix changed the timing of `test_pause_with_a_slow_verdict_ends_no_stream`, which then failed at 0.9 s. An epoch cancelled the pending
repair because it raised the limit of the primary parent, although that parent already had the subscription and could not be asked. Such a raise no longer counts.
Of 72 pauses with verdicts after 0.85 to 0.95 s, 1 ended a stream before DK1's fix, 3 with it, and none now. At 1.05 s, 2 of 24 do.
