# XD5: streams end just after their origin has resumed

- **Found by** an independent tester (a model). An origin paused for 1.3 s, and its publishers wrote every 0.3 s. In 5 of 12 cases the viewer got a gap marker, and 0.15 s later `end` with `unreachable`. Without batches, none did.
- **Probable cause.** The whole backlog is stale, and idle keepalives wait for 0.25 s after a stall. So the first live data can follow the edge's deadline of 1.7 s.
- **Open.** No fix was tried. One would end that wait once the publisher's socket is empty and its window was not full.
- **Test.** None. The simulated network's viewers report the closed link first, and the publishers on virtual time write no batches.
