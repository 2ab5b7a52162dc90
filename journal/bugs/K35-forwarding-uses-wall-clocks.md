# K35: forwarding depended on wall clocks

**Found by** an independent reading (by a model) of the manual and the code.

**How it showed.** An edge whose clock was ahead ended a stream that moved to a long path, and sent `end` up to 0.4 s early. A step of
0.5 s during an outage ended the stream.

**Cause.** The edge took a difference between the two wall clocks for delay.

**Fix.** The planned delay of the path explains a rise after a move, and gives the clocks' offset if the lowest delay is implausible. The edge
finds its own steps from its monotonic clock, and the origin's from a replayed frame that is older than its predecessor.

**Cost.** One lookup of the planned delay for each frame.

**Second fix.** If the frames around a backward step were lost, the later ones seemed late. The edge now compares the origin's clock with the
number of lost frames times their measured interval. Of 168 simulated outages of 0.8 to 1.2 s with steps of -3 to 3 s, 48 ended the stream before, and none after.

**Its cost.** A frame rate that rises during an outage looks like a step if a queue of at least the same duration follows. That queue is then
found only by the links' measured lag.

**Third fix.** That interval is unknown after batches or stalls of the publisher. The origin now finds each backward step of over 50 ms from its monotonic
clock, and announces the latest eight to its children and after each grant.

The edge's correction alone ended more streams than before, because three decisions of the senders compared origin times too: which frames are stale,
whether a backlog is a publisher's burst, and the links' floors. They now add the steps. The edge also subtracts the clocks' last estimated offset
before it compares a delay with the bound.

Ended streams in 30 simulated outages for each row, with a step of -0.7 s, on three links without spare rate or a planner:

| frames in a batch, outage | no step | before | after |
| --- | ---: | ---: | ---: |
| 1, 0.9 s | 0 | 5 | 0 |
| 3, 0.9 s | 8 | 10 | 9 |
| 3, 1.1 s | 1 | 30 | 1 |
| 3, 1.2 s | 0 | 30 | 0 |
| 5, 0.6 s | 0 | 0 | 0 |
| 5, 0.9 s | 7 | 12 | 10 |
| 5, 1.1 s | 2 | 24 | 1 |
| 5, 1.2 s | 3 | 28 | 3 |

The last column is the same for steps of -0.3, -1 and -3 s. Why two rows exceed the count without a step was not traced. A model's review found that excess for batches of 3 and outages of 0.95 and 1.0 s too: 19 of 60 against 7. It stays open.

**Test.** The tests with clock offsets or steps in `tests/planning/test_long_paths.py`, `tests/node/viewers/test_clock_steps.py` and
`tests/node/forwarding/test_origin_clocks.py`. The last replaces an expected failure that gave only the estimator its frames, and so had no announcement.
