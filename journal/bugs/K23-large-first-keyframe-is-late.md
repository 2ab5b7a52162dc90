# K23: a large first keyframe is late

Found by the project's own runs: 600 KB took 1.1 s over five hops, because the links got more rate one at a time.

**Fix.** All links now ask at once ([F1](F1-publisher-backlog-loses-frames.md)). A small cluster's least budget for running streams
applies to each of up to 8 links; shared among five, it would have needed 0.3 s for the transmission alone. The reproducer takes 361 to 386 ms (4 runs).

**Cost.** A cluster with fewer than 20 branches can reserve up to 8 times as much temporary rate as before ([Q2](Q2-stall-multiplies-bill.md)).

**Second fix.** Since each link has a queue ([Q1](Q1-full-link-delays-all-viewers.md)), the origin sends 0.9 s of the rate without waiting for the round trip.
Over five simulated hops of 10, 30 and 50 ms, the keyframe takes 0.25, 0.40 and 0.59 s instead of 0.29, 0.62 and 0.89 s.

**Open.** The last link learns of the frame after the path's delay, and then needs an epoch and 0.1 s to send it. On its standing 4.1 Mbit/s, the 600 KB take 1 s.
Only a standing reservation for frames far above the declaration would remove that on every path.

**Attempt.** A simulation requested the rate before the frame, as during a stall ([B4](B4-backlog-on-empty-network.md)) and as a publisher's connection could.
Over five hops of 30 ms, a lead of 0, 0.1 and 0.3 s gave 0.40, 0.33 and 0.32 s instead of 0.41; over 50 ms, at best 0.53 s instead of 0.58. It was not added,
because every connection would take temporary rate, and a publisher that sends at once gains nothing.

**Test.** `test_pacing.py::test_large_first_keyframe_meets_the_bound`.
