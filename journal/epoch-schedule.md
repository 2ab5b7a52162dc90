# One schedule for epochs

## Problem

Two mechanisms decided when an epoch was saved: 17 string causes with 13 delays in the engine, and a step pacer in the
controller, which `simulate` never saw. Three states were encoded as infinite times, and the headroom was sized by three
methods, chosen at 50,000 and 4 million branches. With real video and steady demand, a cluster saved 3 to 6.5 epochs a second.

## Decision

`planning/schedule.py` has nine causes, each with a token bucket. An epoch serves all pending causes and is charged to
those that were due, so routine epochs never use up a join's budget. Releases and demand are charged for every epoch,
so they get only what the others leave. Steady demand therefore cannot exceed two epochs a second, whatever nodes request.

The headroom has one method and one time budget. What does not fit an epoch runs as steps that alternate with epochs.

## Measurements

| case | epochs a second |
| --- | ---: |
| live curlew-24, real traces, steady demand, five intervals of 20 s (`benchmarks.epoch_rate`) | 0.05 to 0.35 |
| `simulate curlew`, real traces and its changing demand, 60 s; a raise that waits for a release is paced as `blocked` | 4.5 |
| the same, but paced as `rate` unless a viewer or a repair waits (**chosen**) | 3.0 |

The first row's gain comes from the slow descriptors, not from the buckets. In the last row, 57 of the 180 epochs answer
blocked joins and 100 are `rate` epochs at their limit. Late pairs did not increase: 8 and 0, one run each.

An interval of 0.55 s failed the test with random rate requests (605 epochs in 300 s), because the debt of the deferrable
causes is bounded. It is 0.6 s.

The epoch after each background sizing had no bucket, which added 0.25 a second on curlew. It is now charged like releases, except
after a change of availability.

## Flash crowds

`benchmarks/flash_crowd.py --pair-share 0.2` on 32 vCPUs of a starved host. Ten of the 15 runs were invalid, for the
first release too. Of the others, the second and third row had delay violations. Times are median / p99 in ms:

| version, variant | epochs | first frame at a new edge | first keyframe |
| --- | ---: | --- | --- |
| first release, `several` | 91 | 309 / 493 | 372 / 571 |
| `blocked` every 0.15 s (**kept**), `fast` | 62 | 119 / 295 | 526 / 1,271 |
| the same, `several` | 63 | 404 / 705 | 638 / 1,407 |
| `blocked` every 0.04 s, `fast` | 57 | 180 / 478 | 591 / 1,602 |
| the same, `several` | 60 | 346 / 619 | 567 / 1,094 |

A higher limit saved no more epochs, so it is not what keeps the p99 above 250 ms. I did not find what does. Keyframe
starts had become slower. Their requests shared the bucket of `rate`, so they now have the ninth cause, `replay`. The
benchmark was not repeated after that change.
