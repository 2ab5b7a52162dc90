# A child's move hid the only source of a repair

**How it showed.** `test_cut_of_an_irregular_ring_ends_no_stream[3210-trunk3]` failed after a change to the viewers' connections, which
only shifted the instant of the cut by 6 ms.

**Cause.** After the cut of a ring, a node had to ask its former child, which had repaired from the other side. That child had meanwhile
sent `Prepare` to return to its primary parent. It therefore counted as a dependent child, and the node refused the repair below it.
The stream ended before another round of requests reached the node.

**Fix.** A repair may ask a child that only waits to move here. That child has the channel from another parent, and its move already
yields to such a request.
