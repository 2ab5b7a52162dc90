# What the first live runs of curlew-300 found

curlew-24 passed on the first attempt. curlew-300 (304 nodes, 127,000 delivered frames per second) took eleven runs.
The machine is that of [local-cluster.md](local-cluster.md), which has the test bed's own faults. Every row is a single
run of 15 to 180 s, and the code of several packages changed between rows, so only the rows marked * isolate one change.

| state | pairs with a late keyframe | worst keyframe | node CPU per frame |
| --- | --- | --- | --- |
| after one stall in the warm-up, links at 1.005 times their load | 2,439 | 2,309 ms | |
| no stall | 18 | 570 ms | 80 µs |
| longest tick 10 ms instead of 25 ms | 84 | 569 ms | 113 µs |
| 40% of the slack left unallocated | 61 | 1,318 ms | |
| tick grows only if a wake-up waits 2 ms | 53, invalid | 530 ms | 16 cores instead of 10 |
| trees limited to 80 ms instead of 110 ms | 26 | 506 ms | |
| * 5 ms tick while a frame waits for tokens | 28, of which 1 after the warm-up | 503 ms | 8% more |
| 180 s, quiet machine, trees at 110 ms again | 3 | 416 ms | 81 µs |
| * planner's margin 26 ms per hop instead of 18, and up to 85% of the slack instead of 70% | 0 | 386 ms | 85 µs |

## A backlog never drained

After one stall of 300 ms the median delay was 359 ms, and 15 s later still 197 ms. A link that is reserved at 1.005 times
its load needs 200 s to drain one second. No simulation had shown this, because none stalled a healthy node. The fix is
in the node and the planner: a sender with a standing backlog asks for more rate for a moment.

## Each hop cost 45 ms, not 10

The remaining late frames were always the large keyframes of unpopular channels, on paths of 6 to 9 hops. The emulator's
byte records show where one keyframe of 155 KB was at each time:

| hop | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| first bytes, ms after the publisher sent it | 19 | 86 | 121 | 204 | 252 | 310 |

Every write was on a 25 ms grid. The nodes lengthen their tick when they wait for a CPU, and all had reached the maximum.
A keyframe larger than the token bucket paid one tick to be read and at least one more for its tail.

The obvious fix, a shorter tick, made it worse, twice. Wake-ups are most of a lightly loaded node's cost, so the machine
saturated and the run queue added more than the tick had. What worked was the short tick only while a frame is
incomplete, which is a few percent of the time, together with a planning margin of one long tick per hop. That margin
raised the bill from 1.429 to 1.448 times the bound.

Limiting the trees to 80 ms helped less than I expected: the worst path still had 9 hops, because it had grown by grafts
during the warm-up. It was not kept.

The passing run had 14 ms to spare, on a quiet machine. On 20 cores, or beside other heavy work, curlew-300 at full load
does not pass.

## The demo needs a replica that votes within 2 s

On 2 cores the demo failed at its trunk cut. The killed leader restarts at 34 s, and the cut at 36 s separates the other
two replicas, so the restarted one must have recovered by then. It took 2.7 s to start, because its main process imported
numba. Moving the replicas away from that trunk would have hidden this; the import moved to the worker instead.
