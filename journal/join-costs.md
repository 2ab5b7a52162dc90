# What a join costs its edge

## Problem

A join took 3 to 5 ms of CPU time, all relays included, or as much as 20 s of the pair's frames. The aim was 1 ms. **It is not reached.**
This page covers the viewer's request and the start of its stream. [Another](subscription-costs.md) covers the subscription between nodes.

`python -m benchmarks.joins` measures rounds of joins on real processes, and a server that only accepts, parses and answers.
That limit is 0.23 ms, or 1.04 ms with HTTPS and X25519. A close adds 0.13 or 0.23 ms. The host's speed varied by a third within minutes.

## Where the time went

Of the 1.8 ms that an edge spent on a join and its departure, 1.4 were in the interpreter. No function had more than 7%. The edge's half
executed 2,200 lines in 13 callbacks, at several times their cost in a loop: between two requests, the frames of 1,400 channels empty the caches.
My first guess, a scan for each join, was wrong. Three scans existed, but they ran for each report, twice a second, or for a refused retry.

## Changes

The single gains are differences between sampled profiles, in µs for each join at 100 a second. They have an error of about 15 µs.

| change | gain |
| --- | ---: |
| The relay process's own worker gets the socket by a call, not through a Unix socket. The listener skips `socket.accept`'s conversions. An idle worker reads at once, within the eighth of the time that such work had anyway. | 90 |
| A stream joins its group when its response starts. Its second frame is steady in the feed and in the worker, and the request's timer is replaced instead of firing. | 120 |
| A report visits only the feeds that have been late. | 65 |
| A kernel compares received and planned rates. The scan took 2 ms twice a second with 1,400 channels, mostly inside a request. | 40 |
| With ample spare time, the request queue reads `/proc` four times a second instead of for each request and close. | 30, and 60 for a departure |
| A token's credential id is cached, and a request has two coroutines and a callback fewer. | 50 |
| A refused retry stops counting the channels that precede it once they exceed the tokens. | only on a full host; not measured |

All but the kernel, beside their parent commit and at the same time, as two edges of one relay: a join took 1.45 instead of 1.78 ms, and a refusal 0.60 instead of 0.72.
They cost no delay. One of them caused [a bug](bugs/first-stream-of-an-idle-edge.md).

With the changes of the subscriptions and the steady path, in three alternating runs against 9b0c0df9, in ms of edge and relay together:

| | 9b0c0df9 | now |
| --- | --- | --- |
| join | 3.0, 2.9, 3.3 | 1.8, 1.5, 2.2 |
| departure | 1.7, 1.6, and a run in which the edge collapsed | 1.1, 0.6, 1.1 |
| refusal, at the edge | 1.0, 0.6, 0.8 | 0.5, 0.5, 0.8 |
| join with HTTPS and a worker process, one run: edge; relay | 2.4; 0.9 | 2.4; 0.3 |

So the edge shows no gain with HTTPS, where the handshake and the messages to the worker dominate. A resume of three frames took 2.8 ms in a run in which a join took 1.4.
Four edges in two metros, with 1,500 channels of curlew and 49 joins a second each, took 3.05 ms for a join, against 4.1 before all these changes. Each version ran once.

## With a real plan

18 edges with one CPU each and 1,600 channels, on a quiet host with 32 vCPUs, in alternating runs of three new seeds. A join's cost is the edges' CPU time in 20 s of 55 joins a second each,
less the steady cost scaled by the pairs, over the joins. The figures include the changes to polls, subscriptions and the planner.

| | 9b0c0df9 | 8ca4f43e |
| --- | --- | --- |
| a join, ms | 5.45, 5.83, 5.82 | 2.74, 3.29, 2.93 |
| the same in the last 10 s, less the whole steady cost | 4.42, 4.59, 4.55 | 1.96, 2.28, 1.83 |
| a steady edge, cores | 0.250, 0.256, 0.252 | 0.197, 0.195, 0.198 |
| p99 delay, ms | 40 to 50 | 80 |

With 2,300 channels each and one edge's pause of 1 s, 9b0c0df9 ended 39,464, 39,980 and 39,503 streams and did not recover. 45531ee7 ended 165, 0 and 390.

## Tried and not kept

| option | result |
| --- | --- |
| Requests in batches, imitated by the clients | 2.04 ms alone, 1.64 in threes and 1.59 in fives. Batches of three take 50 ms at 55 joins a second, and an edge of the full network gets 14. A client with one request at a time would be limited to 20 a second. |
| Huge pages for the heap, by `MADV_COLLAPSE` | 2.10 against 2.04 ms. |
| The shared stall timer from a stream's first frame on | Waiting requests on a late path were refused at other times than without the steady path. |
| A cache of verified tokens | Not built: about 20 µs, but no process may store a token. |
| A regular expression for the request; no task for it | Not built: about 60 µs each, for a second HTTP parser and a second path through steering and admission. |

## What stands in the way

In the profile of the four edges, the request and the start take about 0.7 ms, of which 0.23 are the limit. Subscriptions, grants and the moves that follow joins take 1.1 ms, and
reports 0.15. The remaining third is the short tick during joins: more wake-ups, and smaller batches of writes. Within the request, the largest parts are the parser (80 µs), the
garbage collector (70 µs, for 100 objects that a pair keeps) and the separate write of the response's head (60 µs).
