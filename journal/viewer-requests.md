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
| **One regular expression for the plain request, and aiohttp for all else** | Chosen: about 0.19 ms on the busy machine, and no collection above 8 ms with 1,100 streams. |

The expression accepts only one complete `GET` without a body or a repeated header. Anything else goes to aiohttp, which hands a stream
request back, so authorization, errors and responses exist once. A signed token is still verified in the relay process.

`RequestQueue` is a token bucket of CPU time that all of the process's work drains and only requests wait for. They get what is left below
85%, and at least 200 a second. On virtual machines that took the streams ended in load steps from 27,000 to 750. Those began at edges that
refused 2,000 retries a second and also waited for a CPU, so the bucket now counts that wait, and refusals in a long queue come later.

## Measurements

The changes were measured together.
