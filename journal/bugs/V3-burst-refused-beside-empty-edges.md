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

## Bursts that need the last free edge

A request cannot return to the edge that redirected it, so those that began at the last free edge were refused.

| attempt, with five edges for 20 viewers each | refused in bursts of 96 | of 100 |
| --- | --- | --- |
| none | 10, 13 and 15 of 384 | 15 of 400 |
| a delay of 0.1 s and fresh probes before the third redirect | 19 of 384 | |
| an edge that can serve sends a candidate only its own share, and then waits for a new probe (kept) | 0 and 0 of 384 | 0 of 400 |

The requests that search for the last capacity then come only from full edges. The cost is 0.25 s for the waiting requests, and such a burst
uses every edge at which it arrived. `test_edge_keeps_its_requests_if_the_other_edges_fill_the_home` shows it.

## A target that fills during the redirect

A request was still refused if other viewers took the last capacity of all edges but the one that it had asked. It may now return once, if no
unvisited edge has capacity. On two real edges, a redirect that was followed after its target had filled got 503 before, and 200 now.
`test_request_is_served_if_its_target_has_filled_and_only_the_asked_edge_has_capacity` shows it.

**Cost.** The documented rule that no request returns to an edge in `via` gives way to the promise that no feasible request is refused. Three redirects remain
the limit, so there is no loop. An edge whose link is full returns no request, because the previous edge's link may be full too.

**Remains.** A request is refused if its third target has filled too. A fourth `via` gets 400 from earlier releases, and any limit leaves the same race.
[E8](E8-last-redirect-to-full-edge.md) reserves that target's declared rate. Direct requests can still take it, and CPU time and connections are not reserved.

**The return was undone.** docs/steering.md promises that no request returns to an edge in `via`, and one promise must not be kept by weakening another.
The reservation of E8 could instead cover every redirect that leaves no other edge, which was not attempted.

## The only free edge keeps its requests

An edge that can serve no longer redirects to one with under 10% free, unless a third edge has capacity. That needs no reservation, so it also covers direct
requests, CPU time and connections. Two real edges for 20 viewers each had a mean of 23 viewers, 10 joins a second, and 0.1 s for each redirect.
Of 400 requests, 3, 3 and 7 were refused before, and none in three runs after. Three edges refused none in either version.

**Cost.** In such a site, a channel reaches the second edge up to 10% earlier.

**Remains.** A target can lose over 10% of its capacity during one redirect, or fill together with the third edge.

**Test.** `test_only_free_edge_redirects_no_request_to_a_nearly_full_one` in `tests/node/viewers/test_steering.py`.
