# YE2: the next batch of a switchover took the rate that the previous one released

**Found by** an independent tester (a model), on real processes, after the fix of [YA2](YA2-drain-behind-full-trunk-gives-gaps.md).

**Symptom.** Both origins shared a trunk that was 91% full, with 16 channels of 1 Mbit/s at 8 edges. SIGTERM of the active one ended 3 or 4 streams, with "1.05 Mbit/s required, 0.78 Mbit/s available".

**Cause.** One channel fitted beside its former tree. But the tables omit former trees, so the failure spare of another link got the free rate, and the batch became ready by its timeout of 3 s with 0.2 Mbit/s.
It then depended on the rate that its own stop released. The next batch began in the epoch after that stop, and its link got half of that rate.
The fix of YA2 made the next batch wait only after a batch that did not fit.

**Fix.** The next batch waits for the reservations of every batch, for at most 3 s. With enough capacity, they already exist.

| attempt | result |
| --- | --- |
| Revert the batches of YA2, which were the first suspect. | In virtual time, the same 5 of 16 streams ended. With 5 channels at 3 edges, one ended that the batches keep. The four layouts with 5 or 8 channels took 6 to 10 s instead of 9 to 50 s. |
| **Wait after every batch.** | No stream ended in virtual time, and the change took 40 s instead of 38 s. On real processes, 2 of 2 runs had no gap and no `end`, against 8 of them in one run before. |
| Also pace releases as `Cause.BLOCKED` while former trees exist. | No gain in four layouts, and up to 48 more epochs. Dropped. |
| Also let an origin report each fall of a link's excess rate at once. | No gain in the same layouts. Dropped. |

**Still open.** The change takes one GOP for each batch, and 3 s more where failure spare holds the free rate. Counting former trees as required rate would remove those 3 s, and was not tried.
With 5 channels and a GOP of 10 s, the tester saw a gap or an `end` in 2 of 2 runs, once in the last batch, which this fix does not affect.
That did not recur in four runs with the fix. A release that waits for `STEADY_INTERVAL_S` or for a periodic report would explain it.

**Tests.** `tests/virtual_time/test_switchover_on_full_trunk.py`, where the test of the duration is expected to fail.
