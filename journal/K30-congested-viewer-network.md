# K30: an undeclared viewer network delays admitted viewers (open)

**Found by:** the project's own runs.

**Symptom:** Their p99 was 1.7 s for 2 s after a burst.

**Cause:** Without `viewer_egress_mbps`, the edge learns the capacity only by exceeding it.

**Fix:** None was tried. Admitting slowly enough to notice the limit in time would refuse feasible bursts.

**Cost:** None.

**Test:** `tests/node/viewers/test_known_limits.py`, expected to fail
