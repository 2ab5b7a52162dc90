# SW3, FA7: a resume from before a switchover is refused at a cold edge (open)

**Found by** `relaytree search`, and on real processes by an independent tester (a model). An edge was killed in a switchover's pause. Its viewer's resume at the site's other edge got 503 until the frames had expired, and lost 8 frames.

**Cause.** Only the former origin and the former tree have those frames. No reserved link leads from them to an edge that did not carry the channel. [E3](E3-resume-across-failover.md) has the same cause.

| option, none of which was built | problem |
| --- | --- |
| The successor fetches the frames over the origins' management connection. | Up to 3 s of every moved channel would cross trunks without a reservation. Most origins have no trunk to each other that could be reserved. |
| A cold edge joins the former tree for 3 s, takes the frames and the end mark, and then follows the new tree. | The planner must lease the former backup plane too. It serves only an edge's first resume, because one that has the new origin's watermark cannot return. |
| A subscription only for replays, without live frames or a watermark, on leased links of the former tree. | It would serve every resume, and cannot form a loop. It needs a new kind of request, and the same leases. This is the one to try. |
| Answer with the gap marker at once. | The viewer is live sooner, but no longer tries an edge that has the frames. |

**Test.** `test_resume_outside_the_former_tree_gets_the_frames_of_the_former_origin` in `tests/node/core/test_switchovers.py`, an expected failure.
