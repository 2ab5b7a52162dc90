# N7: streams were moved onto a slow trunk

**Found by** an independent tester (a model).

**How it showed.** After a trunk's delay had risen from 60 to 170 ms, full plans moved healthy streams with a bound of 160 ms onto
it, which ended them.

**Cause.** The plan knows only the delays of links that carry traffic, and forgets them after 30 s. A move did not measure its new
link.

**Fix.** A ping precedes the first `Prepare` on an idle link. While half its round trip exceeds the planned delay by more than the
link's queue delay and 60 ms, the move waits, the old parent stays, and the node reports the delay. An epoch then allows for it.

**Cost.** One ping for such a move. Joins and repairs do not wait, so they can still take the slow trunk.

**Test.** `tests/end_to_end/test_lasting_trunk_slowdown.py` and `tests/node/forwarding/test_moves_onto_slow_links.py`.
