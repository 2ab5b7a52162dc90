# N5: a tunnel of three hops opens too slowly

**Found by** an independent tester (a model).

**How it showed.** One cut of a seven-site ring with 14 ms trunks ended 6 of 8 streams.

**Cause.** A neighbor offers a tunnel only once its own works. In one traced run the second hop opened 0.34 s after the first, the
third 0.48 s later, and the verdict followed after another 0.81 s.

**Fix.** A ring that needs such tunnels has a long cycle, so its repair uses the bypass of `R2-cut-with-long-trunks.md` and needs no
epoch. Believing a cut report of any age was rejected, because an isolated site would then lose its trunks at its heal.

**Test.** `tests/end_to_end/test_ring_cut_with_control_tunnels.py`.
