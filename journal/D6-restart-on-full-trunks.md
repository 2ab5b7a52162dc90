# D6: a rolling restart lost frames on full trunks

**Found by** an independent tester (a model). At 85% load, a relay exited after 10 s with its children attached.

**Cause.** A move needs capacity for both branches, and each channel was tried once.

**Fix.** Moves repeat every 0.5 s. Where not even one copy fits, a stopping edge gives up one channel every 0.6 s: the epoch names it, nodes
leave their old parents, and the repair replays the frames in between. The first version waited for every overlap in the network before each
such cutover, and still ran out of time in 2 of 11 restarts. The final one lost no frame in 6 of 6, and took at most 3.1 s.

**Cost.** Each of those channels pauses for up to about 0.3 s. At most 16 fit into the 10 s. Directives and node updates have the optional
field `cutover_channels`.

**Tests.** tests/planning/test_drains.py, tests/end_to_end/test_restart_on_full_trunks.py.
