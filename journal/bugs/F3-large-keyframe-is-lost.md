# F3: a large keyframe is lost on an idle network

Found by an independent tester (a model). A keyframe of 600 KB became a gap at the fifth hop.

**Cause.** A policed frame was forwarded only when complete, and each link asked for its rate only then.

**Fix.** The origin sends it in live fragments at the tree's spare rate ([F1](F1-publisher-backlog-loses-frames.md)).
At first a child that subscribed meanwhile got the whole frame at its end, one hop after the other (15 of 2,000 schedules failed).
It now gets the earlier fragments with its grant. Those can block a full link too (6 of 200 schedules with moves), so a join or move
waits for the end of a frame of which more has passed than the link's queue holds.

**Cost.** Such a join starts later, by the rest of that frame's transmission.

**Tests.** `test_pacing.py::test_outsized_frame_arrives_and_delays_no_other_channel`, `test_moves_with_irregular_publishers.py`.
