# Viewer workers

## Problem

One process served at most 91 of a full TLS edge's 2,100 viewers at their rate, with a p99 of 9 to 15 s.

## Where to divide the work

| design | why not |
| --- | --- |
| Each worker is a whole HTTP server on `SO_REUSEPORT`, with its own feeds. | It needs a copy of the plan, the tokens and the replay buffers, and `PATCH` reaches the wrong worker. |
| The relay process does the handshake, and passes on the socket and the key. | 2,100 handshakes take 3 s of the core that forwards. |
| **Workers own sockets and TLS, and pass request bytes to the relay process.** | Chosen. See viewer-requests.md for its cost. |

The first two were rejected on those estimates, and not built. The same `Worker` class runs inside the relay process for the first 100
viewers, so a small node is one process and there is one code path. Frames travel through shared memory: one copy for all workers, and
no dependence on `wmem_max`.

## What each step changed

| step | effect |
| --- | --- |
| own TLS records (tls-records.md) | 26 instead of 54 µs per write of three frames |
| Viewers at one position share a `Cohort` and one command. | The loop over viewers was about 9% of the relay's profile with 600 viewers, and is gone. |
| All workers read one command stream. | The relay no longer pays per worker, which had raised its load just when a storm started more. |
| Shared memory keeps 2 s of frames, and a resume is a list of offsets. | In a storm a request had cost about 1.2 ms, and its wait made the next replay longer. It takes 480 MiB on a full edge. |
| Workers have nice 5, and a busy loop takes 2 requests per iteration instead of 16. | Before, the storm made the relay lag, and it shed 29 to 248 channels. |

The last two were measured only together with finishing begun handshakes first. With 6.4 Gbit/s of relay duty, 0 to 407 of 2,100 resuming
viewers had started within 2 s, and then 285 to 1,030. The relay still shed channels in the two runs on a contended host. viewer-requests.md
continues from there.

## A small node

On 22 edges of curlew-300, with one viewer per channel, the worker inside the relay process took 38% of the CPU time, and only 11 points
of that were `writev`. With cold caches every Python call costs, and a frame passed a command, a loop iteration, the scheduler and two
copies. A frame for one idle stream is now written at once, and a node with under 34 connections reports twice a second instead of ten
times. That left 28%, of which 17 points are `writev`: about 14% less in all, 4 of them from the reports. These are shares of sampled
profiles, because CPU times on the shared machine varied by more than the gain.

But writing inside the poll put a relay's viewers before its children, and on a shared machine each write let a client preempt the relay.
So the frame is a command again, and only skips the scheduler and the copies.

## Batching

A stream that waits for its turn accumulates frames, so a saturated worker batches by itself. But its CPU use is then always 100% and
says nothing about its capacity. So a worker holds frames, from nothing at 30% load to 70 ms at 50%, in whole frame intervals, and the pool
starts another worker at 40%. A frame is held only if 80 ms of its bound remain afterwards, so link sizing need not leave room for it.
One worker serves 1,440 viewers per core at a p99 of 59 ms with 600 viewers, and 2,130 at 121 ms with 1,770.
