# YA2: the drain of an origin behind a full trunk gave gaps

**Found by** an independent tester (a model), on real processes.

**Symptom.** Both origins shared a trunk that could not hold any channel twice, and the channels entered the site at two gateways. A drain gave gap markers of 2 to 18 frames, and once an `end`, without a fault.

**Cause.** If no channel fitted beside its former tree, all began their switchovers together. Each stops at its own keyframe, and the rate that it releases is shared among all links that wait for rate.
So no new link could admit the first channel until others had stopped too.

| attempt | result, with 8 channels in virtual time |
| --- | --- |
| Group the channels by the links that they get when all move. | A group that moves alone gets other gateways, so it still used two links. A stream ended. |
| Move only channels whose contended links are the same in the trial that is kept. | A stream still ended. The next batch began in the epoch after the stop, and took a share of the released rate. |
| **The same, and the next batch waits until the new trees are reserved, for at most 3 s.** | No gap and no `end` at three capacities, and none in the tester's script. |

**Cost.** Such a drain takes up to one GOP for each batch instead of one in all. In the second attempt, the 8 channels took six batches and 10 s. If a single channel cannot move, because a split link requires more rate, all still move together.
The same cause remained for batches that fit beside their former trees: see [YE2](YE2-next-batch-takes-released-rate.md).

**Test.** `tests/virtual_time/test_switchover_on_full_trunk.py`
