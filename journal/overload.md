# Overload removes work

## Problem

Three metros at full density fell from 186,000 to 65,000 frames a second when demand passed what the machines carried, and the
bill rose 15-fold. Reading the code showed five feedback loops. Their shares were not measured separately.

| loop | replacement |
| --- | --- |
| Any backlog asked for rate, also one that waited for the socket or the CPU, and a notice made every descendant ask too. | Only a wait for tokens asks. The notice is gone. |
| Grants had no limit. | 30% of the bill at once, and 4% on average for viewers. |
| A dropped backlog was queued again in full. | It is only withheld. The child requests what it can still use. |
| Ended viewers resumed at once, with a replay. | Joins after an overload are on trial, and replays wait. |
| Refused pairs were reported as blocked, so the planner widened their paths. | A refusal says whether overload caused it. Those pairs are not reported. |

## One recovery mechanism

Two queues per subscription, two kinds of request, overdue frames and catch-up notices became ranges with deadlines in one heap.
A frame that is not sent live is a hole. All descendants see it at once, so their requests for rate are parallel without a notice.

A viewer needs frames in order, so live frames before the hole is filled are useless to it. A repair may therefore put a backlog
in front of live frames. With 150 ms, another channel on the link was delayed by 204 ms, and with 90 ms still by 200: the
backlog counted as stale, and its frames were dropped. It no longer does, and that channel stays under 150 ms.

## Who detects

The sender sees a full socket only after the kernel and the path have buffered several hundred KiB, which is seconds on a thin
link. Acknowledgements from the child would cost two system calls each. A timestamp every 100 ms shares an existing write, and
the receiver then sees every queue. Only that option was built.

## Steps

Every edge of a 12-edge local cluster throttled to 90%, one run each. The rows are cumulative.

| version | pairs served throughout | peak bill |
| --- | ---: | ---: |
| The excess is the slope of the lag. Lagging links are reported as a longer delay. | 32% | 2.67 |
| The slope counts over at least 1 s. A lag is reported as such, and the planner does nothing if many nodes lag. | 76% | 1.34 |
| Shed only after 0.8 s of lag, and trials in a window (both for real networks, below). | 47% | 1.31 |
| That wait applies only to a node's first shedding. | 63% | 1.24 |

A threshold is crossed during a keyframe burst, so a short slope overestimated a 10% shortage as 25 to 50%. A reported delay was added
at each confirmation, which shortened the queue delays of all links and so raised their rates.

25 edges on 32 machines, 3,000 channels of real traces, about 380,000 frames a second requested, one run each:

| version | frames a second | late | streams ended a second | epochs a second |
| --- | ---: | ---: | ---: | ---: |
| Shed at the first confirmed lag. | 157,000 to 197,000 | 0.1 to 0.5% | 210 to 290 | 20 |
| Shed only after 0.8 s of lag. | 211,000 to 238,000 | 4 to 5% | 180 to 280 | 20 |
| Trials in a window that grows as in slow start. The planner confirms a lag once. | 223,000 to 247,000 | 3 to 5% | 100 to 290 | 6 |

The first row has the fewest late frames. It was rejected because lags of half a second, at a sixth of the load, already ended
216 streams.

## What failed

| attempt | result in simulation |
| --- | --- |
| Children leave a relay that keeps shedding. | In a general shortage they all moved to a standby that was throttled too. |
| A second round moves all remaining channels. | If the receiver's interface is the bottleneck, the overlap doubles its load. |
| Resumes replay during a trial. | Lags of over 600 ms, after which whole links were shed. |
| Lag counts right after a pause of the receiver. | The sender's backlog waited for tokens, looked like lag, and all channels were shed. |
| Streams end as soon as they are shed. | On a real cluster, a throttled trunk that both planes shared ended 61 streams that an epoch could have rerouted. |

## What remains

- A node has no estimate of a capacity before it reaches it, and the 2 s after a heal require constant trials. Far beyond the
  capacity, marginal streams are therefore admitted and ended again and again, and each overshoot makes other frames late.
- Receivers decide alone. If a relay's egress is the bottleneck, all of its children shed and try again at the same time.
- With fair queueing at the receiver's interface, only its widest link lags. That looks like a slow trunk, so the node first moves
  channels, which makes it worse. With unthrottled standbys, up to 75% of the simulated pairs then had a late frame or an end.
- With the same cluster's edges at 90% of their CPU time, 41% of the pairs were served throughout. With demand doubled against 1.5
  times the bandwidth, 49 admitted pairs were ended. An edge there has about 12 channels, so one keyframe is a large part of the
  permitted lag.

## Unsolved: a move onto the other direction of a throttled trunk

`test_random_overlapping_faults[1-3-with slowdowns]` failed two of four runs of the whole suite, after the trunk dallas/chicago was throttled at
8.64 s. In one, chicago left the trunk at 9.30 s. The next epoch reversed the tree, so dallas moved onto chicago/dallas at 9.59 s. It had never
avoided that link, so the move had no trial, and its frames were up to 276 ms late until it left at 11.16 s. In the other, one stream was shed
at 10.19 s although the origin's trunk had capacity. Treating both directions of a slow trunk as slow is the next thing to try.
