# YE1: a resume behind a cold link is refused, and then gets a gap

Found by an independent tester (a model). A regression of e138232b, which made a join on a [cold link](../cold-links.md) an admission probe.

**Symptom.** Behind an idle trunk of 85 ms, four of four resumes from 1.9 s earlier got 503 `capacity`. Their retries got a gap marker for frames that existed at the first request.

**Cause.** No node requests a replay or an HLS history during a probe. This probe lasted up to 1.2 s, in which the frames expired.

**Fix.** A probe whose only cause is slow start has its own state, `COLD`. The edge ends it once a waiting viewer resumes or starts at a keyframe, as HLS sessions do.
Each parent ends its own when the request for frames or for a history arrives. In one run of the tester's script, all four resumes then started after 1.45 to 1.64 s, without a gap.
In three more runs on a busy host, one of them after an edge's restart, 4 of 12 were still refused.

| virtual time, one run each | before | after |
| --- | ---: | ---: |
| resume from 1.9 s earlier, behind 58 ms and a relay | refused | 1.47 s |
| start at a keyframe, behind 50 ms and a relay | 0.76 s | 0.42 s |

Requesting replays during every doubtful probe was not built: they would add load to a path that may be full, and the viewer would still wait for the probe.

**Cost.** These viewers, and others that wait for the same channel at that edge or below that relay, start without waiting for the window, as before e138232b. The padding remains.

**What remains.** Slow start itself can outlast an old resume. On virtual time, resumes from 1.0 and 1.9 s earlier behind 85 ms are refused both with this fix and before e138232b.
Whether the padding contributes to the remaining refusals over the kernel's TCP was not determined.

**Test.** `test_replay_does_not_wait_for_the_probe_of_a_cold_link` in `tests/virtual_time/test_cold_links.py`. HLS histories have no test of their own.
