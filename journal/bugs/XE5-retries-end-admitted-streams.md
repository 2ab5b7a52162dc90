# XE5: retries of refused viewers end admitted streams (open)

**Found by** an independent tester (a model), on real processes. A trunk into a site of 3 edges carried 7.5 Mbit/s, less than declared, and 6 channels of 1 Mbit/s. Viewers of 4 more channels joined and retried.
10 to 47 s later, 2 to 12 of the 12 admitted streams ended, in 6 of 8 runs. With only the join that fits, none did. Unlike in K2, the first joins harm nobody.

**Cause.** Admission probes fill the trunk's queue, which the site's other gateways share. One of those takes it for a slow link and moves channels, whose second copies then overload the trunk.

Three changes were tried, and not kept.

| cause | change | runs with an ended stream, of 16 |
| --- | --- | ---: |
| | none | 4 |
| Three probes started together. They ran one at a time only if the edge's links were 35% busy, but its share of the trunk gave 33%. | The threshold is 17.5%. | 2 |
| The measurement of the ingress expired after 10 s, although probes kept failing. Their retries then started together. | They respect a measurement that has expired. | 2, one of them new |
| One probe's queue drains in a second, and was a lasting shortage for another gateway. | A queue that falls while the link delivers its load is none. | 0 |

The rows are cumulative, on the virtual clock, for 30 s, with FIFO and fair queues. The last figure is that of the wider rule below; the narrower one was run on the two remaining failures.
Of 24 runs with other seeds, 12 ended streams before and 3 after.

**A wider rule.** At first any falling lag excluded a lasting shortage. Behind a relay that was throttled to 93%, frames were then late after more than 2 s, because the lag also falls between keyframes.

**Why they were not kept.** With all three, the finder's script on real processes still failed 4 of 5 runs, so it has a further cause. One of 40 throttle seeds, 43006, also failed anew, which was not traced.

**What remains.** An edge cannot see the queue of another gateway, so it can start a probe before that has drained. The sender could refuse such a probe, but does not know which ones exceed a measurement.

**Tests.** `tests/planning/test_refused_retries.py`.
