# A burst of requests beside forwarding

## Problem

When a dead neighbour's 2,100 viewers resumed at a full edge, the relay process shed channels, which ended admitted viewers and children's
streams. A profile of a smaller burst, and reading the feed, showed four causes:

- A request cost the relay process 0.3 ms on a quiet machine and about 0.6 ms on a busy one.
- Each open stream kept aiohttp's objects and two tasks alive. With 1,400 streams, one garbage collection stopped forwarding for 110 ms.
- Requests were limited per loop iteration but not per second, so they could take the process to 100%, at which it refuses joins.
- A feed visited every waiting viewer at each replayed frame, at each viewer's deadline and at each arrival.

## Options

| design | result |
| --- | --- |
| aiohttp in each worker, and calls to the relay process | Not built. It moves the cost to the workers, which a burst also saturates, adds aiohttp's import to their start, and splits the rate limits. |
| aiohttp in the relay process, detached once the stream starts | Not built. It removes the collections but not the cost per request. |
| **aiohttp's parser alone for a complete request, and its server for all else** | Chosen: about 0.19 ms on the busy machine, and no collection above 8 ms with 1,100 streams. |

A regular expression was 3 µs faster than that parser, and was dropped. The server hands a stream
request back, so authorization, errors and responses exist once. A signed token is still verified in the relay process.

`RequestQueue` is a token bucket of CPU time that all of the process's work drains and only requests wait for. They get what is left below
85%, and at least 200 a second. On virtual machines that took the streams ended in load steps from 27,000 to 750. Those began at edges that
refused 2,000 retries a second and also waited for a CPU, so the bucket now counts that wait, and refusals in a long queue come later.
That left them no budget at all, and 69,000 requests got no answer. So requests that have waited 0.5 s now get eight times the minimum.

## Measurements

`python -m benchmarks.edge full` on 8 of 32 vCPUs. The first changes were measured only together.

| version | started within 2 s, of 2,100 | earlier viewers ended | children's streams ended |
| --- | --- | --- | --- |
| before, three runs | 285 to 1,030 | 10 to 177 | 0, 1,571, 1,600 |
| the changes above, two runs | 375, 591 | 0 | 0 |
| the bucket is at 80% but saves 0.6 s, and requests do not count as overload | 329 | 231 | 1,600 |
| links share a frame's copy by address | 1,469; 96 newcomers were ended | 0 | 0 |
| the burst is spread evenly; three runs, unlike the others on an otherwise idle machine | 2,100, within 0.97, 1.69 and 1.05 s | 0 | 0 |

- **The first limit was too tight.** Forwarding takes 0.6 to 0.7 of the relay's core, which left 250 requests a second. With saved time
  the relay handles all 2,100 in 1.1 s.
- **I had missed the cause of the collapse.** In the third row, requests took only 7% of the relay's time. Once a relay is late, its links
  have backlogs, each link splits the frames into views of its own, and the copy for the link workers, which was shared by object
  identity, was made once per link, into new memory. That went from 4% to 24% of the time, and the relay never caught up. I did not find
  what first made it late, and four runs without a collapse do not prove the correction.
- **New workers got most of the burst,** because the pool equalized total load, and they are the slowest: they touch all their memory for
  the first time. A connection that has not started now counts four times.
- A node whose polls take over 72% of the tick lengthens it up to 15 ms. I did not measure that by itself.
