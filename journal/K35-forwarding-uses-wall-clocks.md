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

**Remains.** The interval is unknown after recent batches or stalls of the publisher. An exact fix needs the origin's steps in the link protocol.

**Test.** The tests with clock offsets or steps in `tests/planning/test_long_paths.py`, and `tests/node/viewers/test_clock_steps.py`, where that with
batches is expected to fail.
