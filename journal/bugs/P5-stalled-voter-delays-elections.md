# P5: a replica with a stalled disk delayed elections

**Finder.** An independent tester (a model).

**Symptom.** With five planners and stalled disks on the leader and one follower, no epoch was saved for up to 4 s after the leader resigned.

**Cause.** A candidate asks only the first quorum that answers its probe. A stalled replica answered, but could not store its promise, and
each such ballot doubled the next one's timeout.

**Fix.** A replica answers no probe while its disk is stalled. The longest of 8 interruptions was then 1.1 s, because a disk still counts as
working for the first 2 s of a write.

**Cost.** None measured.

**Test.** tests/consensus/test_stalled_voter.py.
