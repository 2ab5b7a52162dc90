# AS3: a stream finds no capacity at the heal of a short cut (partly fixed)

Found by [the random sequences](../admission-order.md), in seeds 73084 and 73366 with their short step budget.

**Symptom.** On full trunks, a cut of 1 s ended a stream.

**First cause, fixed.** Upstream of the cut, a standby relayed the channel. Adding the healed site replaced that relay, and the move's overlap did not fit, so the whole tree was rejected.
The default routes then gave both edges of the site their own trunk branch, which left no room for the other streams. The attempt with the former trees now keeps such a relay.

**Second cause, open.** In seed 73366, a waiting pair preempts a lower priority on one trunk during the cut, in the stage of origin failovers. It also takes the capacity that is held on the next trunk, and is then admitted.

| failed attempt | result |
| --- | --- |
| Keep a pair waiting if a later stage of the epoch undoes its preemption | It preempted again after an `apply` during the cut. |
| Also hold the capacity around that stage's preemption, or around every `preempt_for_channels` | The pair was still served. Overlaps may have counted as used when the held rate was computed; that was not verified. |

**Test.** `test_cut_of_one_second_ends_no_stream_on_full_trunks` in `tests/planning/test_reservation_rules.py`. Its second seed is expected to fail.
