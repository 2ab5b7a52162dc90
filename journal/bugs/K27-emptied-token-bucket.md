# K27: an emptied token bucket causes late frames or gaps

Found by the project's own runs. Of the outage schedules 100000 to 102999, one had a gap 2.8 s after its fault, and two had a late frame.

**The gap.** A short outage left a backlog of 100 ms, which the link dropped 1.2 s later although it delayed no frame beyond the bound.
A backlog that has stood for 1 s is now dropped only if it exceeds the planned queue by 0.2 s. **Cost.** It can stand that much longer.

**The late frames** also failed a live test after a site's heal, with 570 ms. They had three causes:

| cause | fix |
| --- | --- |
| A repair's request outlasted an isolation, and 3 s of frames for streams that had ended went before the live ones. | A range whose first frame is over 2 s old has the priority of a resume. |
| A relay's live frames waited for the older ones that only one of its children lacked. | They do not wait for frames from before a join or move that is over 0.2 s old. |
| The previous parent of a move dropped its backlog, and the child asked the new one only after 0.5 s. | It asks as soon as the previous parent has skipped the frames. |

**Cost.** A replay of over 2 s gets only spare tokens.

A later regression, with late gaps in two schedules, is [Y1](Y1-late-gap-in-a-move.md).

**Test.** `tests/node/forwarding/test_emptied_buckets.py`.
