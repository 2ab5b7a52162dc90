# DK1: live frames waited for a replay until their stream had ended

- **Found by** `relaytree run curlew-300` with periodic frames. It is one cause of [K32](K32-site-loss-on-300-nodes.md).
- **Symptom.** Six streams ended 1.6 s after a site's isolation. The three that were traced had been repaired after 0.96 s over four hops, and had
  received frames since. The last frames were still just over 400 ms old.
- **Cause.** Live frames wait for a replay until shortly before the deadline in the child's request. That deadline counted from the detection of the loss, and each hop
  added the request's unplanned delay to it. In a simulation of five hops, the first deferred until 1.82 s after the fault, and the stream ended at 1.63 s.
- **Fix.** A deferral also ends when the channel has advanced 1.3 s beyond the first missing frame, by the declared frame rate. That requires no clock and no message.
- **Cost.** Replays on thin links finish less often. Of 768 simulated repairs over 2 to 7 hops with 15 to 50% of spare rate, 92 ended before and none does now.
  Those with a gap marker rose from 282 to 476. These simulations have no planner, which would grant rate for the replay.
- **Limit.** A stream below its declared frame rate reaches that count later, and can still end. Moves are exempt, because they permit no gap.
- **Failed attempt.** Subtracting a frame's wait at earlier hops from its wait at later ones left 94 ended.
- **Test.** `tests/node/forwarding/test_deferral_deadline.py`.
