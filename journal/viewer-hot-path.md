# The viewers' hot path

## Problem

Curlew's busiest relay has viewers on 428 channels, or 16,000 watched frames a second. Each frame passed through
`ChannelFeed.handle_frame`, a copy and a command with its list of connections, which took 23 µs of the relay process. That relay lost streams.
Plain `viewers` reached 0.4 to 0.6 times nginx, and a whole HTTPS edge 1.3 to 1.6 times nats-server.

The machine is an AMD EPYC VM with AVX2 and no AVX-512, whose other CPUs were busy. The same code varied by up to 45% between runs.

## The feed

| option | result |
| --- | --- |
| keep the feed's state in arrays, and compile `handle_frame` | Not built. Ordering, admission and lateness would all move into a kernel, for frames that almost never occur. |
| a shortcut in Python | Not built. It still touches several objects of each channel, which are cache misses. |
| **the feed states which frames need no decision** | Chosen. |

The feed writes a row: the next sequence number, the longest age and silence, and the rate meter's window. A kernel only compares frames with
those limits, so the rules stay in the feed. Any other frame, and any other event, first takes the row back and applies its last frame.
That suffices, because `PathProgress` keeps nothing of earlier timely frames.

A test plays random events through a feed with and without this path, and requires the same records at the same times. It found that my first
row, which had only the window's earliest end, missed the meter's other two limits. Deleting any one of the kernel's three time comparisons
fails the test, and so does deleting 8 of the 10 calls that take the row back. The other two change no output in its schedules.

A channel with an HLS packager never becomes steady, because that sink needs every frame in Python.

## Groups

Workers now know each group's streams, so a frame's command is three integers instead of a list of connections. A second kernel copies the frames to
shared memory, and keeps their offsets for starting streams. HLS stamps are removed in the worker, so stamped frames stay steady.

Sharing the receive arena with the workers would save that copy, about 3 µs. It was not built: a paused worker would then hold blocks that links reuse.

## The workers' writes

One process encrypts and sends to 1,100 loopback sockets in turn. Medians of 22 interleaved rounds, in µs per write:

| writer | 14.9 kB | 44.7 kB |
| --- | ---: | ---: |
| no TLS | 7.5, 7.7 | 11.3, 11.8 |
| before: `encrypt` allocates each record | 17.0 | 34.7 |
| **`encrypt_into` one buffer, with fewer calls** | 14.7 | 32.5 |
| one flat Python loop that allocates | 14.4, 14.5 | 28.9, 31.4 |
| the same with one buffer | 13.4, 13.7 | 27.3, 29.6 |
| the same, encrypting for four sockets before their writes | 14.7, 13.7 | 27.8, 29.8 |
| the links' compiled sealer and `send`: the roofline | 11.6, 11.7 | 23.0, 24.6 |

Cells with two values are from the run with the old writer and the run with the new one. Relative to the roofline of its own run, the writer went from
1.47 to 1.26 for one frame, and from 1.51 to 1.32 for three.

I expected separate loops for encryption and writes to keep the interpreter warm. They gained nothing. I also expected `cryptography`'s OpenSSL 4.1 to be
faster than the system's 3.0. Both reach 4 GB/s here, because OpenSSL uses VAES only with AVX-512.

The compiled writer would save another quarter. But loading numba takes 0.85 s and 120 MiB in each worker, and workers start while the viewers
of a dead neighbour wait, who must all be served within 2 s. [Forking them](#compiled-writes-in-forked-workers) later removed that delay.

A worker also queued and copied every frame as soon as its batching time was positive, although a time below one frame interval holds nothing.
Such frames are now written at once, also from shared memory.

## Results of the interpreted writer

Two of the three targets were missed. The host's load average was 40 to 190 throughout, so differences under a third say little.

`python benchmarks/relay --profiles viewers`, in µs per frame on one CPU, with every frame verified. Each column is one alternating round.

| relay | before these changes | with them | final code | | |
| --- | ---: | ---: | ---: | ---: | ---: |
| node | 59.1 | 30.2 | 34.9 | 35.9 | 34.5 |
| node, with every frame through its feed | | | 59.3 | 46.2 | 33.3 |
| nginx | 36.5 | 37.1 | 31.0 | 32.3 | 27.7 |
| the node's speed over nginx; target 1.3 | 0.62 | 1.23 | 0.89 | 0.90 | 0.80 |

I did not find out why the final rounds are worse than the second one. The node's other threads took 3 to 4 µs per frame in them and nothing before,
but nginx was also faster. One more round ended because the node refused viewers for CPU time until the benchmark's timeout. The kernel
had 46% of a profile, so the roofline is about 17 µs.

| `gateway-viewers` on two CPUs, single runs | cores | busiest thread | p99 delay, ms |
| --- | ---: | ---: | ---: |
| compiled forwarding alone | 0.98 | 0.66 | 51 |
| with these changes | 0.89 | 0.59 | 20 |

A further run under a profiler ended a stream. The relay process serves the first 100 of those viewers itself, because they connect before it is busy.
[The forwarding journal](compiled-forwarding.md) has the final runs: 0.53, and 0.68 with TLS.

`python -m benchmarks.edge per-core node:1500 nats:800`, in HTTPS viewers per core of CPU time:

| server | first round | second | third |
| --- | ---: | ---: | ---: |
| this edge | streams ended | 1,758 | 1,742 |
| 5a5796e, with 1,300 viewers | streams ended | 1,717 | 1,709 |
| nats-server 2.9.10 | 845 | 880 | 956 |

The first round ran beside a cluster of 1,216 nodes. The edge has 1.8 to 2.0 times nats-server's viewers, against a target of 2.5, and **no measurable gain**
over the release. Both edges were above their capacity, so they also answered retries. AES and the kernel took half of the release's time, which
puts the roofline near 2.7 times nats-server at this batching. The target therefore needs the compiled writer.

## Compiled writes in forked workers

| how a worker gets the kernels | result |
| --- | --- |
| import them at its start | Not built. It takes over a second, of the 2 s in which a dead neighbour's viewers must be served. |
| import them later, in a thread | Not built. Each write releases the GIL, and would then wait for the importing thread. |
| a fork server | Not built. It is one more process for every edge, it needs supervision, and the workers would not be the node's children. |
| **fork the relay process** | Chosen. The Python sealer and its key schedule are deleted. |

With a heap of about 200 MB, a fork blocks the relay process for 15 ms. Touching 55 MB of objects afterwards took 60 ms instead of 2, for the page faults.
The arena and the frame store are excluded from the fork. The parent waits until the child has closed the inherited sockets.

The kernel has the schedule too, because with one or two viewers for each channel the cost is per frame, and not per write. A steady stream is a descriptor, a key
and a cursor. A full socket, a command, a pause or a frame above one segment turns its pending frames back into chunks, so slow viewers and starts keep their rules.
Nothing is spliced: a viewer confirms no consumption, so a page could never be reused safely, and frames of 16 kB are cheaper as copies.

**The old queue overstated the lag.** It had an entry for every frame, although one round wrote all of them. With 40 viewers and writes of 5 ms, the
reported lag grew past 1.8 s while no frame took over 250 ms, and the edge ended timely streams. A group is now queued once. The test of that shedding
depended on the error. It now uses writes of 12 ms, and requires that frames really exceed 400 ms.

Three alternating runs on an otherwise idle machine with 32 vCPUs, on which the three benchmarks of this file and of [ingest](ingest-cpu.md) ran side by side:

| measure | target | before | after |
| --- | --- | --- | --- |
| `viewers`, µs per frame | | 27.2, 30.2, 29.3 | 26.4, 27.8, 25.3 |
| nginx in the same runs | | 30.8, 29.8, 30.5 | 29.2, 33.9, 31.2 |
| the node's speed over nginx | 1.3, **missed** | 1.13, 0.99, 1.04 | 1.11, 1.22, 1.23 |
| HTTPS viewers per core | | not repeated | 2,866, 2,409, 2,643 |
| nats-server in the same runs | | | 1,022, 1,096, 967 |
| the edge over nats-server | 2.5, met by the median | 1.8 to 2.0 above | 2.80, 2.20, 2.73 |

"After" also has the links' compiled bookkeeping, so the gain on `viewers` is not the writer's alone. The kernel now takes 69% of that profile, which puts the
roofline at 18 µs, or 1.7 times nginx. The interpreter's 22% are polls and periodic checks. The prototype's 1.65 came from holding frames for 35 ms. An edge
does that only when it is busy, and I did not add the delay to an edge at 30% of a core.

**`benchmarks.edge full` failed in its one run.** The relay process took 0.93 of a core before the burst, now that it encrypts its links itself. The 2,100 resumes
saturated it, and the streams ended. The workers were at most 38% busy. The benchmark had not been run since the link workers were removed, so the
share of the three forks in that burst is unknown. Next: compare it with the commit before the forks, and make a request cheaper.

## Refused requests

A refusal on a new connection takes 0.8 ms: 5,000 bytecodes in 181 calls, of which the largest function has 6%. They are spread over the accept, the
passing of the descriptor, and the hops between the pool, the worker and the request queue. Only an answer inside the accept would be much cheaper. It was not built.
