# Admission by declared capacity and lasting evidence (K2, K30, CG2, X8)

## Problem

Over the kernel's TCP, trunks that were 1% used refused 5 to 7 of 36 joins without loss, and 5 to 8 of 174 with 0.5% loss (two runs each).
Traces of every link showed three causes.

- Any queue of 125 ms, or a link that was mostly inside a message, set a capacity. Slow start and one retransmission do both.
- Trials had fixed durations, which added up along a path and exceeded the request's timeout.
- With loss, BBR held a link at 2 Mbit/s for a second although 16 were offered. No receiver can distinguish that from a full trunk.

## Design

- The sender restarts BBR when it has left STARTUP with an estimate below the reservation. The token bucket still bounds the link. Samples with an
  overload fell from 30 to 0 in a run with loss; that run also had the new admission. The effect on other traffic at a shared bottleneck was not measured.
- One detector per link decides what is evidence. The ingress and the sender's egress take their limits from it, or from an actual shedding.
- A probe ends by a state that parents announce. Without evidence, it is admitted before its request times out.
- Handshakes and liveness probes fill one packet in each direction, so an MTU black hole is an ordinary cut. The failure detector is unchanged.
- `viewer_egress_mbps` defaults to `egress_mbps`. The busiest edges of curlew-24 and curlew-300 need 115 of 200 and 127 of 1,000 Mbit/s. With one
  unsteered connection per viewer, curlew's need 17 of 10 Gbit/s and curlew-10x's 114, so those require steering or a declaration.

## Steps

Ten joins of 2 Mbit/s, 0.1 to 1 s apart, behind an undeclared limit of 7 to 15 Mbit/s, on virtual time. There are 72 runs without jitter and 41 with it.
Cells are ended streams; late frames. Rows are cumulative from the second on.

| version | without jitter | with jitter |
| --- | --- | --- |
| trials and the saturation meter | 68; 589 | 94; 2,468 |
| a growing lag for 0.4 s is evidence | 87; 1,480 | 49; 2,167 |
| moves wait for probes | 73; 1,320 | 56; 1,908 |
| a link that is 70% busy counts for the first half of that time | 36; 894 | 53; 1,827 |
| the sender may end a child's probe for another child | 16; 466 | 32; 2,121 |
| a child reports only the excess that its own probes do not explain | 22; 471 | 37; 2,052 |
| one probe at a time while a measured limit still shows | 22; 84 | 20; 972 |
| one short link alone does not limit the egress, and token waits cause no doubt | 25; 137 | 29; 953 |

Other seeds gained less. Of 57 periodic runs without jitter, the ends fell from 61 to 50, and of 30 with it from 63 to 37. With VBR and no jitter they
**rose from 46 to 58** in 23 runs. These seeds also showed that jitter could still pass for evidence, on paths far below their limit: 50 refusals before, 25
after, and none since the lag must exceed the path's longest pauses. The mean first frame on those paths rose from 0.9 to 1.1 s.
A third set of 160 seeds influenced no decision. Its ends fell from 195 to 101 (periodic 88 to 21, VBR 107 to 80), and its refusals far below the
limit from 29 to 0. Near the limit, an early join is refused in favour of a later one slightly more often: 73 times instead of 67.
Of 40 new seeds of `relaytree search --only throttle`, 14 failed before and 13 after.

| failed attempt | result |
| --- | --- |
| Only the second half of the time needs a queue. | 23 ends instead of 62, but 11 false measurements in 11,493 samples of real TCP. The chosen rule had none. |
| Joins wait whenever their link lags. | 95 ends instead of 87. |
| Evidence always needs 60 ms of lag. | Two tests of small excesses failed. |

## What remains

- **The first excess over a wrong declaration (K2).** A path that has never carried a load looks the same whether or not it can. Only a probe of every
  join could tell them apart, which would delay every first frame. An excess of 2% adds only 30 ms of lag within a request's time, about a limiter's burst.
  That covers simultaneous first joins and small excesses, but not every end above: a probe at one node can still delay another's link on the same trunk.
- **Loss on an overloaded host.** One run with 0.5% loss and 13% steal refused 10 of 171 joins and ended 17. It was not traced.
- **A burst of HTTPS viewers on one core** still ends admitted streams: 253 and 452 in two runs on a busy host. Live output took 52 to 62% of the core where
  about 50% was allowed. Slowing the fall of the cost estimate relative to that allowance gave 533 and 150, so it was not kept.
- The kick-off has not been repeated on real machines.
