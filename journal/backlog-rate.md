# A running stream's backlog gets free capacity

**Problem.** Temporary rate was limited to 30% of the bill, with exceptions for small clusters, scene headroom and lost trunks. An origin also asked for
at most 8 times a channel's envelope. So a stalled publisher's backlog was late (B4), or ended its streams (DJ1), on empty trunks. The promises permit
lateness only if free capacity cannot carry the backlog in time. Neither limit is part of them.

**Method.** The chain of `tests/planning/test_publisher_stalls.py`: four trunks of 15 ms and 10 Gbit/s, channels of 4 Mbit/s, node cores and the planning engine
on a virtual clock. Each cell has the worst delay in seconds, the extra cost in seconds of the standing bill, and the peak bill over the standing bill.

| option | 1 channel, stall of 3 s | 4, 1.5 s | 8, 3 s | 8, 8 s |
| --- | --- | --- | --- | --- |
| 5a5796e | 0.44; 25; 7.9 | 0.87; 5; 3.6 | 2.87; 4; 1.5 | 4.11; 13; 2.9 |
| no budget, and no speculative grant during the stall | 0.47; 17; 11 | 0.43; 13; 11 | 0.63; 9; 11 | 1.36; 29; 11 |
| no budget | 0.38; 30; 11 | 0.22; 19; 11 | 0.42; 30; 11 | 1.36; 58; 11 |
| no budget, requests up to 16 times the envelope | 0.17; 55; 21 | 0.16; 21; 12 | 0.18; 53; 21 | 1.01; 100; 21 |
| **no budget, and no limit on the request** | 0.17; 65; 28 | 0.16; 21; 12 | 0.18; 56; 23 | 0.80; 160; 64 |

**Decision.** The last row. It deletes both limits and their three exceptions, and so CL1. A keyframe of 1.2 MB now meets the bound on that chain too.
A request is still finite, because the origin refuses a publisher that stays above 8 times its envelope. The costs above are for a stall of every channel
of the network; one stalled channel of 3,000 costs its own share. Viewers' replays keep their average budget, since one viewer could otherwise multiply the bill.
A speculative request gets only the capacity that the leases and all other requests leave.

**Found on the way.** With the larger grant, the backlog's first burst filled the socket, and the origin withdrew its speculative request 0.1 s before it made
the ordinary one. It now converts the request whatever the socket's state.

**Remains.** A speculative request lasts 3 s, or every hung publisher would be billed indefinitely. After a longer stall, the backlog waits for an epoch and a round trip.
