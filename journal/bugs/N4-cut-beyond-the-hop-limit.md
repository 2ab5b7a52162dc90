# N4: a cut whose reporter had no tunnel was never found

**Found by** an independent tester (a model).

**How it showed.** After one cut of a nine-site ring, three sites with an idle path got no frame until the heal.

**Cause.** Only the direct child reports a silent link, and it was five hops from a frontend.

**Fix.** The periodic trunk checks of `N11-idle-cuts-undetected.md` need a control connection at one end only. They take up to 5
s, so the streams survive on the bypass of `R2-cut-with-long-trunks.md`. A tunnel may have 32 hops instead of 4.

**Test.** `tests/end_to_end/test_ring_cut_with_control_tunnels.py`.
