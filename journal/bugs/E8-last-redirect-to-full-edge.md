# E8: the last redirect of a burst went to a full edge

**Found by** an independent tester (a model), on real processes.

**Symptom.** Of 280 simultaneous requests to `/v1/watch` in a site for 320, up to 15 got 503 `capacity`, all after three redirects. Several edges had capacity.

**Cause.** A probe is reused for 0.25 s, in which other edges fill its target. The third target cannot redirect.

**Fix.** Before the third redirect, the edge reserves the viewer's rate at the target, and tries another if that fails. For up to 0.5 s, the target counts a
reservation like a waiting request, so it redirects other steered requests. Eight bursts of 318 then had no refusal, instead of 24.

**Cost.** One more probe for each third redirect to an edge with `viewer_egress_mbps`. It names the channel in the hello's epoch field, which earlier releases ignore.

**Tests.** `test_last_redirect_skips_the_edges_that_have_filled_since_their_probes` in `tests/node/viewers/test_steering.py`, and
`test_reserved_capacity_is_kept_for_last_redirects_until_it_expires` in `test_edge_limits.py`.
