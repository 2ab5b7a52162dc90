# N4: a cut whose reporter had no tunnel was never found

**Found by** an independent tester (a model).

**How it showed.** After one cut of a nine-site ring, three sites with an idle path got no frame until the heal.

**Cause.** Only the direct child reports a silent link, and it was five hops from a frontend.

**Fix.** The periodic trunk checks of `N11-idle-cuts-undetected.md` need a control connection at one end only. They take up to 5
s, so these streams still end before they are served again, as in `N5-tunnels-open-too-slowly.md`.

**Test.** `tests/end_to_end/test_ring_cut_with_control_tunnels.py`.
