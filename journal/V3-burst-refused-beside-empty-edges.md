# V3: half of a burst at `/v1/watch` was refused beside empty edges

**Found by:** an independent tester (a model).

**Symptom:** The excess waited 1.4 s at the full home edge, and got 503.

**Cause:** By then the 1 s for a redirect had passed. An edge also sent a whole burst to one candidate, because it reuses a probe
for 0.25 s.

**Fix:** A steered request that does not fit beside the streams and the waiting requests is redirected at once, and one that waits
for CPU capacity after 0.7 s at most. An edge subtracts its own redirects from a probed share. The third redirect picks among all
edges, weighted by free share. An edge that may have capacity within the probe's rounding is used if no other has.

**Cost:** A burst that is redirected three times spreads its channel over more edges.

**Test:** `tests/node/viewers/test_edge_limits.py::test_excess_of_a_burst_is_redirected`, and
`test_burst_is_not_redirected_beyond_the_probed_capacity_of_an_edge` in `test_steering.py`

**Still open:** a request cannot return to the edge that redirected it. So in a burst that needs the site's last free edge, requests that
began there are refused: 15 of 384 in bursts of 96 for a capacity of 100, and none in bursts of 60. A delay of 0.1 s and fresh probes before
the third redirect gave 19 of 384, and were dropped. A return as the last resort would contradict the documented rule for `via`.
