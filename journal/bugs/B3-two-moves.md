# B3: two planned moves gave a gap without a fault

**Finder.** An independent tester (a model), on real processes.

**Symptom.** With trunks of 120 to 260 ms, a viewer lost 16 and 8 frames in two runs without faults.

**Cause.** An ancestor moved to a path that was 290 ms longer, and the edge took that silence for an outage. When the edge moved to a shorter path
1.4 s later, the hole got that outage's deadline, which passed while the previous parent still delivered the frames.

**Fix.** A silence before a contiguous frame is no outage as far as the rise of the planned delay explains it. The same run then had no gap.

**Test.** `tests/node/forwarding/test_long_path_changes.py`; four of its six intervals fail without the fix.
