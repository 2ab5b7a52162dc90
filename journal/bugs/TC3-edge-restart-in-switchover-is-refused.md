# TC3: an edge that restarted during a switchover was refused

**Finder.** An independent tester (a model).

**Symptom.** An edge restarted while a switchover waited for its keyframe. It refused the channel for up to one GOP, and its resume then got a gap marker.

**Cause.** Only nodes that held the previous epoch knew the former tree. The new process began at the successor's watermark, so no node of that tree could grant it, and the successor's tree carried nothing yet.

| option | result |
| --- | --- |
| Treat its join as a repair. | Not built. It would stop the predecessor without a keyframe, which damages every viewer's picture. |
| The successor cancels the switchover when a join waits for it. | Not built. Steady joins would cancel it forever. |
| Put the former routes into the plan. | Not built, because the next option needs no field. |
| **The edge infers a former tree from its first epoch.** | Chosen. It takes the predecessor's assignment, and asks the predecessor, its planned parents or its other sources, but not the successor. |

An earlier analysis feared a loop if the edge's previous process had already left the former tree. The watermark rule does not depend on whom a node asks, and every restarted process begins below its former children.
An origin still infers nothing, because its previous process may have fixed a final sequence number.

**Gain.** With a GOP of 10 s, in 12 combinations of the edge, the other viewer's edge and the downtime, the first frame came 4.8 to 16.4 s after the restart. In 11 it now comes after at most 0.4 s.
In the twelfth it still comes from the successor, after 4.8 s. No stream had a gap.

**Cost.** None in a steady network. The inferred parents may not be the former ones, and a join on them has only leased headroom.

**Test.** `tests/virtual_time/test_restart_in_switchover.py`
