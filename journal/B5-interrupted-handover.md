# B5: a planner outage during a handover stops a healthy channel

**Finder.** An independent tester (a model), on real processes.

**Symptom.** Two of three planners were paused for 10 s just after a drained origin had stopped publishing. The viewer got `end`, and no frame for 10.8 s.

**Cause.** The first epoch of a handover stops the old origin irrevocably, and the new one needs a second epoch.

**Fix.** Not attempted. Once the old origin has reported its final sequence number, it cannot know whether the second epoch was saved, so resuming could
give two frames one number. A fix needs a handover between the two origins themselves.

**Test.** `tests/node/forwarding/test_partitioned_origin.py`, expected to fail.
