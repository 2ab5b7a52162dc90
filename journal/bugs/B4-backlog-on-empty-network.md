# B4: a publisher's backlog is late on an empty network

**Finder.** An independent tester (a model), on real processes.

**Symptom.** One 4 Mbit/s channel on a 60 ms path of 10 Gbit/s trunks stalled every 7.7 s. From the actual send, the p99 was 152 ms for stalls of 0.2 s,
453 ms for 0.65 s (679ea37: 560 ms), and 637 ms for 1.5 s. Keyframes of up to 800 KB in a channel of at most 3 Mbit/s took up to 1.6 s.

**Cause.** Links are reserved near their mean rate. The catch-up waited for an epoch and a round trip, and the budget for temporary rate limits the grant.

**Fix.** Once a connected publisher's next frame is 0.3 s late, the origin requests the rate for the backlog, for up to 3 s. It does not if a publisher stands by
at another origin, because the failover needs that capacity. The longest delays on that path, with real processes and about 1% steal:

| stall, s | 0.65 | 1 | 1.5 | 2 | 3 |
| --- | --- | --- | --- | --- | --- |
| before, ms | 428 | 481 | 522 | 552 | 795 |
| after, ms | 153 | 169 | 229 | 306 | 507 |

**Cost.** A stall takes temporary rate for its duration too, within the same budget, and so does a publisher that hangs. A full link has more tokens when the
stall ends, so it keeps a slightly longer backlog: at 3% spare, one of 1.5 s is late for 7.5 s instead of ending the stream.

**Failed attempt.** A request after any silence of the channel also took rate for publishers that had only stopped. `ChannelInput` now tells when a frame is due.

**Open.** Nothing announces an outsized keyframe ([K23](K23-large-first-keyframe-is-late.md)). In a small cluster the budget adds 6 times the mean rate,
which is too little for a stall of 3 s.

**Tests.** `tests/node/forwarding/test_catch_up_delay.py`. The one for the keyframe is expected to fail.
Its mock planner grants every request, so `tests/planning/test_publisher_stalls.py` uses the planning engine. Two cases are expected to fail:
one channel after a stall of 3 s (0.44 s), and four channels after a common stall of 1.5 s (0.87 s). Eight channels took 0.67 s after a common stall of 0.65 s, and 2.8 s after one of 3 s.
