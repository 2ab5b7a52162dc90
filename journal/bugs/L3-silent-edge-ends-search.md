# L3: one silent edge ended the search for a free edge

**Found by:** an independent tester (a model).

**Symptom:** In a metro of 18 edges, a drained edge refused 7 of 15 channels although two edges were empty.

**Cause:** No further batch of probes started after the timeout of a silent edge.

**Fix:** The search covers all edges. Once a probe takes 50 ms, all edges of the site are probed, so that the timeouts of silent
ones overlap.

**Cost:** While a candidate is silent, an asked edge probes each edge of its site up to twice a second.

**Test:** `tests/end_to_end/test_steering_in_large_metro.py`
