# K27: an emptied token bucket causes late frames or gaps

Found by the project's own runs. Of the outage schedules 100000 to 102999, one had a gap 2.8 s after its fault, and two had a late frame.

**The gap.** A short outage left a backlog of 100 ms, which the link dropped 1.2 s later although it delayed no frame beyond the bound.
A backlog that has stood for 1 s is now dropped only if it exceeds the planned queue by 0.2 s. **Cost.** It can stand that much longer.

**Open.** In the other two, a move takes a replay from a link with temporary rate to one without. A larger late drop also remains possible.

**Test.** `tests/node/forwarding/test_emptied_buckets.py`.
