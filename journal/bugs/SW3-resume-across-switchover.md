# SW3, FA7: a resume from before a switchover was refused at a cold edge

**Found by** `relaytree search`, and on real processes by an independent tester (a model). An edge was killed in a switchover's pause. Its viewer's resume at the site's other edge got 503 until the frames had expired, and lost 8 frames.

**Cause.** Only the former origin and the former tree have those frames, and a replay could only follow a subscription, which leads to the successor. [E3](E3-resume-across-failover.md) has the same cause.

| option | result |
| --- | --- |
| The successor fetches the frames over the origins' management connection. | Not built. Up to 3 s of every moved channel would cross trunks without a reservation. |
| A cold edge joins the former tree for 3 s, and then follows the new tree. | Not built. It serves only an edge's first resume, because one that has the new origin's watermark cannot return. |
| Answer with the gap marker at once. | Not built. The viewer is live sooner, but loses frames that exist. |
| Request the frames from one former parent at a time. | Not built. An idle link shows no pause of its source, so a resume would wait for a timeout. |
| **Ask both former parents for an offer, and fetch from the first.** | Chosen. It has no subscription and no watermark, so it cannot form a loop, and it uses the leased links of both former planes. |

**Fix.** It has three parts, and a test fails without each.

| part | its own gain |
| --- | --- |
| The search (`node/core/forwarding/former_frames.py`). A restarted node has no former parents, and asks all of its sources. | The tester's viewer is live 0.1 s after the kill instead of 2.6 s, with no refusal instead of 12, and loses no frame. In virtual time, 18 of 18 resumes get their 3 to 60 frames instead of none. |
| No limit is renewed for 3 s after the last switchover. | A renewal in that time removed the former links. |
| A stopping origin exits when its last frame has expired. | It exited 0.1 s after its stop, with the only copy. |

The earlier analysis assumed that the former backup plane would need new leases. It had them already, like every link.

**A wrong first version.** In seed 8130 of `relaytree search`, the last fetched frame never arrived. A link whose socket is full drops the queued frames of channels without a subscription, so searches now count as one there.
The viewer was then refused long after its `after` had expired, because only the age of the first missing frame counted.

**Cost.** Three link messages. Such a resume takes one more round trip than another. After SIGTERM an origin runs 2.9 s longer. A renewal that falls into the 3 s waits for the next epoch after them.

**Restarted edges.** Those three parts fixed two of the eight seeds that showed this bug (8130, and seven from 9001 to 9200). In five others, the crash of an edge or site had caused the switchover, and the planner had removed the
lost nodes' links. The restarted edge's search then found no link from the former origin. A route on demand would have required a report and a plan field. Instead, an edge that returns within 3 s of its loss, while a former tree is kept,
gets its links from other sites back, as leases of the lowest priority. All five resumes then got their frames. Seed 9077 now fails 23 s later, at the pause of an origin beside a planner's crash.
Those links are billed until the next renewal, as they would be without the crash.

**Limits.** The resume gets 503 `capacity` if no node with the frames has a working link towards its edge. In the eighth seed, 9165, the former origin is throttled, and a search asks no slow link.

**Tests.** `tests/node/core/test_former_frames.py` and `tests/virtual_time/test_resume_across_switchover.py`, and `test_links_of_a_former_tree_return_with_their_targets`. Three tests in `test_origin_switchover.py` required an origin's exit within 2 s of the
successor's first frame, or within 8 s. They now require it 3.0 to 3.5 s after its last frame.
