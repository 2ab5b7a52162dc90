# K30: an undeclared viewer network delays admitted viewers (open)

**Found by:** the project's own runs.

**Symptom:** Their p99 was 1.7 s for 2 s after a burst.

**Cause:** Without `viewer_egress_mbps`, the edge learns the capacity only by exceeding it.

**Failed attempt:** The first step of shedding ended all streams of the last 0.5 s, up to half of the edge's, instead of 10%. With a modelled queue, that
lowered the peak from 0.65 to 0.31 s. It was not kept, because it did not help on real processes, with 30 admitted streams of 2 Mbit/s behind an HTB class of 105 Mbit/s:

| burst | longest delay of an admitted stream, and late frames of about 5,400 | with the attempt |
| --- | --- | --- |
| 25 | 0.31 s, 0 | 0.25 s, 0 |
| 65 | 0.67 s, 398; 0.76 s, 139 | 0.66 s, 83; 1.16 s, 1,231 |
| 120 | 1.18 s, 2,655 | 3.18 s, 1,515 |

Admitting slowly enough to notice the limit in time would refuse feasible bursts.

**Cost:** None.

**Test:** `tests/node/output/test_default_viewer_egress.py`, expected to fail
