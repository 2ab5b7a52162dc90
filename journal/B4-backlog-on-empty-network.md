# B4: a publisher's backlog is late on an empty network

**Finder.** An independent tester (a model), on real processes.

**Symptom.** One 4 Mbit/s channel on a 60 ms path of 10 Gbit/s trunks stalled every 7.7 s. From the actual send, the p99 was 152 ms for stalls of 0.2 s,
453 ms for 0.65 s (679ea37: 560 ms), and 637 ms for 1.5 s. Keyframes of up to 800 KB in a channel of at most 3 Mbit/s took up to 1.6 s.

**Cause.** Links are reserved near their mean rate. The catch-up waits for an epoch, and the budget for temporary rate limits the grant.

**Fix.** Not attempted. It needs standing headroom or a larger budget, and both change the bill.

**Test.** `tests/node/forwarding/test_catch_up_delay.py`, expected to fail.
