# XA4: the verdict on a long trunk left no time for its repair (partly fixed)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** On a ring of 25 to 54 ms trunks, a cut of the longest ended a stream although the other half was idle. The epoch came 1.5 to 1.8 s after the cut.
- **Cause.** Five steps ran one after another: the suspicion, its report, the leader's request for a probe, the probe's timeout, and its result. The timeout also allowed for a round trip of TLS, which probes
  never use. A relay's pause 4 s earlier had lengthened it by another 0.1 s. The local search for a bypass was too slow as well ([R12](R12-repair-was-refused.md)).

Verdicts on virtual time, as the mean of four phases, with each change added to the previous ones. The last two columns are the case of [CJ2](CJ2-two-cuts-of-long-trunks.md) with 60 ms.

| change | ring, 54 ms | first of two cuts | second |
| --- | ---: | ---: | ---: |
| none | 1.36 s | 1.29 s | 1.64 s |
| a timeout covers two round trips instead of three | 1.25 s | 1.17 s | 1.52 s |
| the detours are probed as soon as the suspect answers, if it is still suspected | 1.25 s | 1.17 s | 1.30 s |
| a reporter's timeout counts from the start of its suspicion | 1.03 s | 0.94 s | 1.30 s |

The last change overlaps the timeout with the report and the request. It is limited to the probe's own round trips and to 0.25 s, so short trunks hardly change. It applies only if the link stays silent
throughout; a congested link delivers heartbeats, and keeps the whole timeout. The verdict still requires a second pair of nodes, so the leader also asks a second reporter.

- **Reverted.** With that last change, the stored scenario of VT4 also had one keyframe 109 ms late, and a refused replay. Without it, it has only VT4's ended streams. The cause was not found.
  Its commit is "Count a reporter's probe timeout from the start of its suspicion". The tester's case passed once with it, and was not repeated without it.
- **Not chosen.** A node could probe at its suspicion, unasked. That gains the same, but the leader could neither limit those probes nor lengthen their timeouts.
  A shorter timeout for all probes would add false verdicts on starved machines.
- **Cost.** A suspicion on a long trunk
  that lasts 0.1 s causes up to 40 probes of detours. The probe of a slow trunk shows a heal only at 20 ms over the declared delay, as on short trunks.
- **Remains.** The verdict still follows the report and the request.
- **Tests.** `tests/virtual_time/test_long_trunk_cuts.py`.

## Random faults

Of the same 40 new seeds of `relaytree search`, 2 failed before these changes, 3 with all three, and 4 with [DA4](DA4-join-after-the-loss-of-an-idle-resource.md)'s fix too. The further ones were a slow heal (93039)
and a refusal during a throttle (93023). Neither run has a verdict on a trunk. Their two scenarios, with four other seeds each, failed 7 of 8 times before and 5 of 8 after. So the search shows neither harm nor gain.
