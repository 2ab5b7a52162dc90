# D6: a rolling restart lost frames on full trunks

**Found by** an independent tester (a model). At 85% load, a relay exited after 10 s with its children attached.

**Cause.** A move needs capacity for both branches, and each channel was tried once.

**Fix.** Moves repeat every 0.5 s. Where not even one copy fits, a stopping edge gives up one channel every 0.6 s: the epoch names it, nodes
leave their old parents, and the repair replays the frames in between. The first version waited for every overlap in the network before each
such cutover, and still ran out of time in 2 of 11 restarts. The final one lost no frame in 6 of 6, and took at most 3.1 s.

**Cost.** Each of those channels pauses for up to about 0.3 s. At most 16 fit into the 10 s. Directives and node updates have the optional
field `cutover_channels`.

**Tests.** tests/planning/test_drains.py, tests/end_to_end/test_restart_on_full_trunks.py.

## More than 16 channels

Three causes remained: a timer paced the steps, the edge exited after 10 s while its children were still leaving, and another link's failure spare
held the trunk's only free rate, so that a replay got none. With 25 ms trunks the last one caused gaps with only six channels.

**Failed.** Dividing the remaining time by the remaining channels ran ahead of the nodes. Their refused moves backed off, and 39 channels took 23 s or
lost frames. Cutovers in batches cannot work: 24 channels that pause for 0.2 s need 9.6 s to replay over half a channel of spare.
Lowering the old limit 0.05 s after each move deadlocked with three relays: a standby's spare took the rate back before the raise was granted.

**Fix.** A step starts when the old reservation is released, the raise is granted, and the cutover's repair and replay have ended. The cutover's
links get the spare of their full resources. The edge waits beyond 10 s while children keep leaving.

| channels on the relay, trunk load, trunk delay; one run each | stop | gaps | worst delay |
| --- | ---: | ---: | ---: |
| 40, 96% with room for one copy, 5 ms | 9.5 s | 0 | 0.06 s |
| 23, 98%, 5 ms | 8.9 s | 0 | 0.46 s |
| 39, 98.5%, 5 ms | 17.4 s | 0 | 0.65 s |
| 6, 96%, 25 ms | 4.1 s | 0 | 0.68 s |

**Cost.** Such a stop can exceed 10 s, saves up to 20 epochs a second, and leaves the full trunks without failure spare meanwhile. The frames of each
pause can be late.

**Tests.** tests/planning/test_drains.py, tests/node/test_stop_timeout.py.
