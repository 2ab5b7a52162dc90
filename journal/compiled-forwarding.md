# Compiling the steady path

## Problem

The busiest relay of curlew's own plan receives 21,500 frames a second and sends 70,000, beside its viewers. It lost frames in every run.
With TLS, which became the default, its links also passed through two link workers, at the price of two more copies and a second token bucket.
The interpreter was 40% of a relay's time, but spread over reading, parsing, queueing, shaping and writing, so no single function was worth compiling.

## Options

| option | evidence | chosen |
| --- | --- | --- |
| one flat Python loop | A prototype gained 14% on `edge` and 24% on `gateway`, and reached 1.95 times nginx on `edge`. It cannot encrypt on several cores. | no |
| three numba calls per poll, from the event loop | below | yes |
| threads that own their links permanently, with command and event rings | The prototype forwards while Python holds the GIL. But the shaper's policy, the backlog and the replay queue would all need commands, and heartbeats a lease. Not built. | no |
| threads that share one poll's writes | No queue follows a bucket, no frame outlives its poll, and a hung event loop sends nothing. The event loop waits for the slowest write. | yes |
| loading numba only once a node is busy | It would save 0.85 s at each start. But the import would hold the GIL when the node can least afford it, and both paths would have to exist. Not built. | no |

I skipped separate gains in Python. Three earlier passes had [taken most of them](node-hot-path.md), and the compiled path replaces that code.

## Design

- **The policy stays in Python.** A shaper decides what a link may write, and is charged afterwards. In the steady case that is one comparison
  and one subtraction per link and poll. Only frames that must wait become Python objects.
- **A queue is its Python messages, followed by staged ranges.** Appending a message first turns the ranges into views, which keeps the order.
- **Helpers take writes from a shared index.** One that wakes late finds none, so only a thread that is preempted inside a write delays the poll.
  A batch gets one helper for each 1.5 ms of estimated work.
- **C functions are bound by symbol.** A ctypes pointer in a global cannot be cached, and one as an argument costs Python calls. Virtual time binds
  four of the symbols to its own sockets and clock, and so runs the same machine code.
- **Entry points skip numba's dispatch,** which took 1 µs for six arrays and 2.6 µs for six `array.array` objects. The routing kernel has 19 arguments.
- **Links use the system's libcrypto,** because `cryptography` exports no cipher function. Here OpenSSL 3.0 seals 30 Gbit/s and `AESGCM` 26, with its
  call overhead. On a Xeon with VAES they reached 19 and 39, so such a machine needs OpenSSL 3.1 or later for its full speed. Viewers keep
  `AESGCM`: the call is 0.9 of a record's 5 µs, which does not repay numba in every worker. So sealing and the key schedule exist twice; both are tested against the standard library.

## Each change by itself

The machine was shared, with load averages of 25 to 100, and equal runs differed by up to 30%. These are single runs or pairs.

| change | before | after |
| --- | --- | --- |
| the compiled path, `edge`, Gbit/s per core over nginx's in the same series | 1.7 (5a5796e) | 2.0 |
| the same, `gateway` | 1.6, and one of two runs lost frames | 2.7 and 1.3 |
| the same, `gateway` with TLS on five shared CPUs | lost frames | no loss on one or two CPUs, but delays of up to 2 s |
| huge pages for every large block, `edge` | 14.6 and 15.6 | 5.5 and 7.0, with a p99 of up to 1.6 s |
| huge pages for one block at a time, unpaced within a block | 15.9 and 13.2 | 19.4; and 11.8 with a p99 of 254 ms while blocks were still being replaced |
| the same, paced after each page | 14.7 and 19.2 | 16.3 and 14.8, with the replacement unfinished after 30 s |
| polls of 10 ms and 8 loop iterations between them: slowest probe at saturation | 168 and 561 ms | 31 and 16 ms, but the core was 14 to 21% idle |
| and no tick while input is unread | | 33 ms, with a busy core |

- **Huge pages failed as they had twice before.** This VM's host takes about 8 ms to back one. They now replace small pages only after the arena has stopped growing.
- **A backlog is still interpreted.** When all links of `gateway` had one, splitting, addresses and views took about 7% of a core, and the link floors as much.

## Costs

| | before | after |
| --- | --- | --- |
| resident memory of an idle node, MiB: plain; TLS | 53; 66 | 174; 191 |
| imports at a start, s | 0.45 | 1.3, of which hiding scipy from numba saves about 0.2 |
| first start after an installation, s | the same | 8 to 16, unless `relaytree compile` has run |

Local clusters load the kernels once, before the supervisor forks.
