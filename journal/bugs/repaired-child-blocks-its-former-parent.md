# A repaired child kept its former parent from asking it

**Found by** the suite. After a cut of a ring without planners, a stream ended although a reserved path led to its edge the other way round the ring.

**Cause.** Node 8 had repaired the channel from that other side, and kept its former parent, node 7, as its previous upstream while it lacked frames. It still told node 7 that it had no alternative.
A node does not ask a child that depends on it, so node 7 skipped its only source for 0.25 s, until the deadline of the stream above it was too near.
A previous upstream is closed at once if its state is `FAILED`. But node 7 changes between that and `LOST` with each round of its requests, and the grant had arrived during a round.

The race is older than 808cc4f3, which only exposed it: without the joins at backup parents, the messages differ from the first join on. Reverting that commit made the seed pass, and so did
an update of every detoured channel in each epoch, although no epoch follows the cut.

**Fix.** `has_alternative` is true toward a previous parent that is not healthy. That parent may then ask its child, which closes the previous upstream and grants the request.
With the fix at node 8 alone, the same race occurs, and node 7 gets the channel from node 8 in time.

| option | decision |
| --- | --- |
| Close an unhealthy previous upstream at once | Not built: it may still deliver frames that the new parent lacks. |
| Announce the alternative to every previous parent | Not built: each move would cost another message. |

**Cost.** At most one `UpdateDemand` for a repair whose former parent is still subscribed.

**Test.** `test_cut_of_an_irregular_ring_ends_no_stream[3210-trunk3]` in `tests/virtual_time/test_bypasses.py`.
