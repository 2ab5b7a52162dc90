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
of a dead neighbour wait, who must all be served within 2 s. Forking workers from a loaded process would remove that delay. It is the next step.

A worker also queued and copied every frame as soon as its batching time was positive, although a time below one frame interval holds nothing.
Such frames are now written at once, also from shared memory.
