# FA9: SIGTERM of an origin gave every viewer a gap because of one

**Found by** an independent tester (a model), on real processes. The other origin lacked capacity for one viewer in another site.

**Cause.** A switchover had to keep every viewer. That suits a drain, which can wait. A stopping origin exited instead, and the failover ended that viewer anyway.

**Fix.** The switchover of a stopping origin has no such condition, and the origin waits for it, also if an earlier drain was blocked.

**Cost.** That exit takes up to one GOP longer. The viewer without capacity gets `end`, as before.

**Test.** `test_stopping_origin_gives_no_gap_*` in `tests/virtual_time/test_origin_switchover.py`.
