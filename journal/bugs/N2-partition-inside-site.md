# N2: a partition inside a site got no verdict

**Found by** an independent tester (a model).

**How it showed.** An edge that reached other sites, but not its own, lost its streams until the heal, while `status` said
`healthy`.

**Cause.** The detector knew only lost nodes and trunks, and every local tree assumed that a site's edges reach each other.

**Fix.** An edge with a blocked channel is *partitioned* if it cannot probe a local parent while another site can probe both. It
then takes its own trunk branches until that probe succeeds. A large delay on the local link was rejected on reading: local trees
ignore it, so the pair would only be refused.

**Cost.** One more trunk branch for each of the edge's channels. Its backup parent is still the local standby, and it can still be
chosen as a relay. The verdict is not saved: a new leader finds it again only when a channel is blocked. An edge that cannot reach
an origin in its own site is not rerouted.

**Test.** `tests/end_to_end/test_partition_inside_site.py` and `tests/planning/test_partitioned_edges.py`.
