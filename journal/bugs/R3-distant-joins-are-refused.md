# R3: feasible joins behind long trunks were refused

- **Found by** an independent tester (a model): of 12 simultaneous joins behind an idle 250 ms trunk, 5 got 503 `capacity`.
- **Cause.** A join beyond the headroom needs an epoch. The edge asked for it only after both parents had refused. Two refusals, the
  epoch and the request are four round trips, or 2 s.
- **Fix.** A join whose primary parent needs over 150 ms to answer is reported as blocked at once. In a site that already had viewers,
  4 of 12 joins were refused before, and none after (local cluster, one run each).
- **Cost.** Such a join causes an epoch, and 1.5 s of extra rate, even if the headroom admits it.
- **Failed attempt.** The same report in a site without viewers raised the refusals from 5 to 11. The epoch replaced the headroom on the
  open backup link with a primary link that first needed its handshake.
- **Second fix.** A new link takes the epoch's round trip, two for the handshake and one for the request, which exceeds 1.65 s from about
  190 ms. A site that is over 140 ms from a channel's origin now has standing headroom for a burst of 32 viewers. Both cases then refused
  none (local clusters, one run each).
- **Its cost.** Such a site pays for up to about 50 channels on its join path, even when it is idle. Curlew has none.
- **Third fix.** In a larger burst, the epoch arrived while the join waited on the backup path, whose headroom that epoch had removed. Such a join now
  returns to a long primary link whose join limit has risen, if the time suffices. Of 9,216 simulated joins in sites of 1 to 5 edges at 100 to 350 ms,
  581 are refused instead of 958, and none in sites of up to 2 edges.
- **Remains.** In the traced refusals, the epoch chose a new gateway, whose link first needed its handshake. Over a 510 ms path, the epoch and the request take 2 x 1.02 s, so only a standing
  reservation for every channel would serve it. Up to about 380 ms, keeping such joins on open links would; it was not built.
- **Test.** The two with `distant` in their names in `tests/planning/test_long_paths.py`. The burst with three edges is expected to fail.

An independent tester (a model) measured a small, sparsely watched network with one site at 150 ms, once: its bill rose from 10.6 to 30.7,
probably by this standing headroom. That of a ring of 15 ms trunks rose by 7%.
[X4](X4-headroom-triples-small-bill.md) raised the threshold to 160 ms.
