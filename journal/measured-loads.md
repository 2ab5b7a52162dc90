# Floors that do not fit

**Problem.** Floors and rate requests were tested on networks with free capacity. Curlew's lanes fill their cheapest trunks
and relays, and routing saw only the sizing rule, so a rate that did not fit was never granted. Over 600 s of the traces,
aligned keyframes left 77,861 pairs late, with 240,000 late frames every 2 s. Streams that started 20% above their
declaration had 1.4 million late frames per second for about 90 s, mostly behind one trunk.

## Changes

- A trunk's congestion price follows its measured load. If the trunk is too full for a backlog, a share of its channels
  gets new trees.
- The lanes' relays are chosen for the rule's rates times the mean factor that floors add.

Curlew with the traces, 30 to 40 s. Other changes landed between the pairs of rows, so compare only within a pair.

| variant | 20% above: mass lateness until | aligned: late frames per keyframe, 30 s after the onset |
| --- | --- | --- |
| neither | beyond 40 s | 98,000 |
| both, with the moves queued as a surge | 7 s | 6,000 |
| the same, after floors began to count as used capacity | 22 s | 1,000 |
| the trunk's channels move at once | 9 s | |

The first version also fired with independent streams, on a floor that did not fit although no frame waited. It now requires
a link whose request is 20% above its limit, and 130 s of independent streams give the same result with and without it.

## What remains

The promise is 4 s. The moves need capacity for both branches and are paced, and the lanes need about 15 s for their further
relays. Meeting 4 s would take idle capacity on every trunk and relay in advance, which was not tried.

Requesting rate for a backlog's expected growth over the next 0.3 s also failed. In 130 s of independent streams it made 1,312
requests instead of 227, and 18 pairs had a late frame instead of 12.
