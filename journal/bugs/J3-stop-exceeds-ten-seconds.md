# J3, J4: a stop on full trunks exceeds 10 s, or ends streams (partly fixed)

**Found by** an independent tester (a model). A relay with 39 of 78 channels of 200 kbit/s, on trunks of 17 to 17.4 Mbit/s, stopped after 5 to 18 s.
The code before the second fix of [D6](D6-restart-on-full-trunks.md) took 5.8 and 8.3 s in two runs, without a gap.

**Cause.** Each step waits for the previous one, and the edge waits beyond 10 s while children leave.

**Failed.** With the limit of 10 s restored, both of two runs on busy CPUs had 8 gaps or ends. That is worse than a late exit, so the handover itself must
become faster.

**J4.** Several runs with 12 to 40 channels on the relay ended up to 5 streams with `capacity`, half of them with a paused leader. None of six
similar runs of the earlier code did. The refusals require over twice the channel's rate, so jitter of the test's publishers may have raised the descriptors.

## Causes that simulation found

Random chains whose trunks have 0.05 to 8 Mbit/s free, with the real planner and forwarding code, showed three. The first two lose frames without a fault.

| cause | fix |
| --- | --- |
| A cutover's replay got only the link's spare rate, like a repair, and missed its deadline. | The channel's live frames wait for the replay, which leaves no tokens for keyframes. |
| No single channel fitted on a new link, because channels share their link's burst headroom. The relay exited with its children. | The smallest group that fits takes the cutover together, preferably to one other edge of the site. |
| Each step handed over one channel, however small. | A step takes up to 1 Mbit/s of channels. |

| simulated stops | before | after |
| --- | --- | --- |
| 3 to 20 channels of 1.5 to 6 Mbit/s: runs that lost frames | 26 of 120 | 1 of the 15 that failed at any stage of the fix |
| 6 to 40 channels of 0.2 to 0.8 Mbit/s: runs of 10 s or more | 14 of 160 | 3 of 160 |
| 40 of 78 channels of 0.2 Mbit/s, no room for a copy | 14.0 s | 3.4 s |

**Failed.** Cutting over an eighth of the remaining channels in each step lost frames in 2 more of 160 runs with large channels. Dropping the departed
channels' backlog on the old link did not save the one run that still loses frames: there, the lowered link delays the channel that remains on it.

**Cost.** A cutover's frames can be up to 0.9 s late, and its replay can delay the other channels' keyframes on that link.

**Still open.** With room for exactly one copy, each channel takes a step of its own, which loses nothing; 37 took 14 s on a saturated host. Large
channels must repay each pause from the trunk's spare, which took up to 25 s. During a cutover the old sender has given up the rate and the new one
waits for the next epoch, so the loss of the leader at that time ends the stream. Both need a transfer of reservations without the planner.

**Tests.** tests/node/forwarding/test_stopping_relay.py. Its last test and `test_edge_stops_at_its_timeout_while_children_leave` are expected to fail.
