# The promise checker and the load that feeds it

## Problem

Every bill figure counts only if all four promises were kept, so the checker decides what the other measurements are
worth. It can be wrong in two ways: excuse a broken promise, or fail a correct run. It must also read 23 million
delivered frames (curlew-300, 180 s) in under a minute, and its load must fit beside 33 processes on 2 cores.

## Record first, judge afterwards

The alternative was to check order and payloads inside the viewers and keep only counters. That needs no disk, but a gap
can be judged only against the subscription graph and the faults as applied, which no viewer knows, and a corrected rule
would need a new run. Recording costs 29 bytes per frame and 24 per link read. The viewer has no timeout and drops
nothing, so it cannot hide a stall or a duplicate.

A synthetic history of curlew-300's size (23.3 million frames, 18 million link reads, 1.1 GB) took 14.8 s and 740 MiB on
one core of a shared AMD EPYC VM, under the profiler, in one run. Regrouping rows by request and link was 4 s of that.
The first implementation met the target, so it was not parallelized. A real, shorter curlew-300 history with 2.8 million
frames took 6.1 s, start-up included.

## Cost of the load

A viewer worker against a stub server that sent 3 KB frames at 40 frames/s per stream; runs alternated:

| microseconds of CPU per frame | 3,560 frames/s | 20,100 frames/s in 2 workers |
| --- | --- | --- |
| wake on every read | 41.7, 40.1, 44.1 | 31.2, 31.1, 31.2 |
| block 3 ms between reads, as a node does | 41.7, 43.3 | 35.4, 34.5 |

I expected the tick to help, as it does in the node. It did not: each stream has one frame per read either way, so only
the epoll call is shared. It would also add up to 3 ms to every measured delay, so it was dropped. A publisher costs 185
microseconds per frame at 370 frames/s and 50 at 3,900. The demo's load is about 0.2 core.

## Readings that needed a decision

| question | rejected | chosen |
| --- | --- | --- |
| Who is downstream of a fault? | Every pair; or the planned tree | The logged subscriptions at the fault and in the next 2 s. The first excuses replay that delays other channels, and the second misses detours. |
| What ends a stall? | Any record | A frame within the delay bound, or a keepalive while the publisher was silent. Otherwise a stream that stays 1 s behind passes. |
| Which delays does a fault excuse? | All during the fault | Only downstream, and only for 2 s. A permanent fault would otherwise turn the bound off. |
| Was a refused request feasible? | Call the planner; treat every refusal as a violation | Construct a path in unused capacity, with margins. The planner would confirm its own errors, and tight scenarios have correct refusals. The proof is one-sided. |
| Refusals during a lasting fault | Excused, as the promise permits | Violations after 2 s if the edge is reachable and a planner majority exists, because that is the recovery target. |
| Is the warm-up exempt? | Yes | No. It is a cold flash crowd, and it found a bug (below). |
| What is overload? | Load average or CPU use | Timer lag of the observers. Use says nothing about whether a timestamp is late. The limits, 100 ms at p99 and 400 ms at worst, are a quarter and the whole of the delay bound; they were not fitted. |

**Byte limit.** Checking every interval is quadratic in a link's reads. A running minimum makes it linear for a constant
rate, but the burst size of an interval is that of its largest rate. One pass with the rate at the interval's end can only
overstate the excess, so it clears most links. The others get one exact pass for each distinct rate. A property test
compares the result with enumeration of all intervals.

## Checker errors that real runs found

Each now has a test. No limit was changed.

- A site was killed while one of its nodes was already dead from a longer fault. The checker ended the site's outage at
  that node's restart, 3.6 s late, and reported 14 correct answers as coming from cut-off edges, and 6 false slow heals.
- It assumed a planner majority whenever two replicas ran. With one replica down, a cut trunk between the other two
  leaves none. The manifest now records each replica's site.

## Product errors that the first runs found

- Resumed streams replayed at about the live rate, stayed 2 to 4 s behind, and then lost frames that had been published
  after the request.
- A resumed stream got a gap marker for frames 2.6 s old, which the replay buffer still covers. It was proposed to excuse
  markers after a heal. The promise lists its exemptions, so the edge was changed.
- A cold join over four new links delivered its first frames up to 533 ms late without any fault. Token buckets started
  empty, and link sizing assumes that they are full.
- After a trunk cut, a gap marker came 2.001 s after the fault. The checker has no tolerance on one machine, and got none.

## Limits

- The event logs are the product's own statements. The checker verifies that they are complete and consistent with the
  frames and link records, but it cannot see an fsync.
- A wrong refusal within the margins of the feasibility proof passes.
- Viewers never zap or read slowly; those of the independent check do.
- Without emulators, as on several machines, the byte limit is not checked.

## The kill of a site is not one instant

curlew-300 seed 7 reported `missing_evidence` at houston-028, the 28th of 29 nodes in a site kill. Its last frame was sent
11 ms after the fault's start and arrived after 82 ms, and its connection broke after 266 ms. The event logs have the whole
chain of subscriptions, but the checker had closed the last one at the fault's start.

A fixed tolerance would have excused real holes in the logs. The injector now records the time before and after each
process's signal. The loop check needs certainly active subscriptions and uses the first, which covers more time than before.
The search for upstream subscriptions uses the second. Histories without these times keep their verdicts, so the stored
run still fails; with a signal time of 82 ms inserted for that node, it passes.

My first version also recorded SIGTERM, after which a node still forwards. The rolling-restart test then had 18 false reports.

## A site that reaches no frontend

Random seed 1 cuts both of chicago's trunks to the other metros while its own planner is dead. The majority keeps saving epochs, and chicago
adopts none. The checker judged that site by its reservations, but still failed one run in three: its proof used a link from the origin that
epoch 36 had reserved 1.6 s into the partition. It now counts only what was reserved before the partition. An independent review found that the first version also excused cuts that never overlapped, and refusals; both
are violations again. It also confirmed that promise 1, read strictly, is broken here.

The viewers there do lose their stream, although a trunk from the origin site is intact. Serving them would need control connections that
are relayed through other nodes, which was not built.
