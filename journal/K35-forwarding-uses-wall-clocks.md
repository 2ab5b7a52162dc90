# K35: forwarding depended on wall clocks

**Found by** an independent reading (by a model) of the manual and the code.

**How it showed.** An edge whose clock was ahead ended a stream that moved to a long path, and sent `end` up to 0.4 s early. A step of
0.5 s during an outage ended the stream.

**Cause.** The edge took a difference between the two wall clocks for delay.

**Fix.** The planned delay of the path explains a rise after a move, and gives the clocks' offset if the lowest delay is implausible. The edge
finds its own steps from its monotonic clock, and the origin's from a replayed frame that is older than its predecessor.

**Cost.** One lookup of the planned delay for each frame.

**Remains.** If the origin's clock steps back by less than the outage, and those frames are not replayed, the later ones still seem late.

**Test.** The tests with clock offsets or steps in `tests/planning/test_long_paths.py`. The one with lost frames is expected to fail.
