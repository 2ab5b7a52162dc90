# K23: a large first keyframe is late

Found by the project's own runs: 600 KB took 1.1 s over five hops, because the links got more rate one at a time.

**Fix.** All links now ask at once ([F1](F1-publisher-backlog-loses-frames.md)). A small cluster's least budget for running streams
applies to each of up to 8 links; shared among five, it would have needed 0.3 s for the transmission alone. The reproducer takes 361 to 386 ms (4 runs).

**Cost.** A cluster with fewer than 20 branches can reserve up to 8 times as much temporary rate as before ([Q2](Q2-stall-multiplies-bill.md)).

**Open.** The rate arrives after a round trip and two epochs, about 260 ms there. On a longer path the keyframe is still late.

**Test.** `test_pacing.py::test_large_first_keyframe_meets_the_bound`.
