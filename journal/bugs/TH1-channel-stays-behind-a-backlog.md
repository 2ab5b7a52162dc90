# TH1: a small channel stays behind the backlog of channels that have left

**Finder.** `test_relay_is_slow_and_then_throttled[vbr]`, once on an overloaded machine.

**Symptom.** A relay was throttled to 50%. Its children repaired their large channels after 0.5 s, but a small one stayed, and ended after 1.8 s
with "a node or link on the path delays frames by over 120 ms".

It was suspected to be a regression of the [rule of evidence](../shortage-evidence.md), but the release has it too. The test's scenario on virtual time,
with `core_count=1` and `cpu_time_scale=2`, fails with these seeds of the load:

| code | failed seeds |
| --- | --- |
| 9b0c0df9 | 3 of 24: 9, 14 and 21 |
| 58d72207 | 3 of 32: 7, 9 and 14 |
| 58d72207 with the fix | none of those three |
| 862f4672, which has the fix and other changes | 1 of the seeds 7 to 30: 14 |

**Cause.** A child moved only the excess of the load. The frames that the moved channels had already queued stay in the TCP connection, and the
measured lag is that of the queue's head, so it understates a queue that ends with a keyframe. In seed 7, 237 kbit/s stayed on a link of 717.
The lag still grew from 0.22 to 0.90 s. Those 237 kbit/s were never excess, because at most half of the capacity is freed for the queue to drain.

**Fix.** Once a link is severely short, which includes a lag of over 240 ms that does not drain, all of its channels leave for their other parents.
Shedding still removes only the excess.

| option | result, in 90 throttles of a link with a channel of 200 and one of 1,200 kbit/s |
| --- | --- |
| before | 4 streams ended, and the small channel was delayed by up to 1.32 s |
| All leave only with evidence of a bottleneck | No end, but still up to 1.26 s: once the large channel has left, the load is below the capacity, so no evidence follows. |
| All leave without evidence (kept) | No end, and up to 0.83 s |

**Cost.** More repairs on such a link, which the failure spare covers. `schedules --slowdowns` fails the same one of the seeds 1000 to 1059 before and after.
`search --only throttle --duration 20` fails 4 of the seeds 41000 to 41020 before and after: 41001 now passes, and 41007, with two overlapping throttles, has a gap 0.17 s too late.

**What remains.** On a trunk, further channels wait for 0.5 s after the first move, which tests whether the standby shares the bottleneck. If a throttle causes
no queue until a large keyframe 1.3 s later, the small channel is late until 2.25 s after the throttle's start.

Seed 14 shows another defect (TH3). A standby leaves the throttled relay in time, but its backup parent's path then reports a slowdown too, and the standby's streams end at their deadline.
That path probably passes the same relay; it was not traced further. The seed passes or fails with small changes of timing, so it is no strict expected failure.

**Test.** `test_small_channel_leaves_a_link_that_the_backlog_of_a_removed_channel_fills` in `tests/node/core/test_overload.py`.
