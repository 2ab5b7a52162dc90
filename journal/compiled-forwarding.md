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
  `AESGCM`: the call is 0.9 of a record's 5 µs, which does not repay numba in every worker. So sealing existed twice, until [workers became forks](viewer-hot-path.md#compiled-writes-in-forked-workers).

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

## Against the targets

Medians (worst) of three alternating runs unless stated otherwise, with a load average of 40 to 200 on the 32 vCPUs. Each run ends 7 s after its start,
so it pays for preparing huge pages (2 to 7% of a core) and gains almost nothing from them. No run with a finished replacement was repeated.

| measure | target | 5a5796e, two runs | now | met |
| --- | --- | --- | --- | --- |
| `edge`, Gbit/s per core over nginx | 2.5 | 11.8 / 7.0 = 1.7 | 14.1 (12.8) / 7.6 = 1.9 | no |
| `gateway` | 2.5 | 13.8 / 8.4 = 1.6; one run lost frames | 16.0 (11.0) / 8.5 = 1.9 | no |
| `fan-out` | 4 | 21.4 / 9.2 = 2.3 | 33.9 (28.5) / 9.9 = 3.4 | no |
| `gateway` with TLS over nats-server, both saturated; two runs | 1.5 | | 8.3 (7.6) / 5.3 = 1.6; under more load 1.3 | narrowly |
| `gateway-viewers`, busiest thread; one run each, without loss | 0.6 | lost frames | 0.53; with TLS 0.68 | without TLS |
| 25 Gbit/s with TLS, p99; one run on 4 CPUs instead of 8 | 25 ms | | 653 ms, without loss | no |
| slowest probe at saturation; four runs | 50 ms | | 23, 47, 49 and 52 ms | narrowly not |
| `thin`, % of a core | 2.5 | | 2.2 and 2.6 with a p99 of 26 ms; 5.5 with one of 7 ms | only with the long tick |

A series beside a cluster of 1,216 nodes was much worse: `edge` gave 5.3 to 7.1 against nginx's 7.1, `line-rate` failed, and `gateway-viewers` did not start.
The C relay's p99 reached 2 s there too, but its throughput per core held. I have not excluded that preparing huge pages on the node's only CPU added to this.
One `fan-out` run above had a p99 of 1.1 s and one `gateway` run 0.3 s, for no known reason.

## Distance to the roofline

[A later pass](compiled-link-state.md) took these steps or rejected them, and measured on a quiet machine.

The C relay, which copies, reached 16.4 to 19.5 Gbit/s per core on `edge`, and at 5a5796e's runs 20.8 on `gateway` and 22.4 on `fan-out`. So the node has about
three quarters of it on the first two, and exceeds it on the third by splicing. `perf` on `edge` gave the kernel 66%, the interpreter 27% and the compiled code 4%.
With TLS, libcrypto and the kernel were 68 to 70% of `gateway`.

| remaining step | evidence |
| --- | --- |
| measure after the move to huge pages (`--warm-up 70`), and its effect on delay | `gup_fast_fallback` alone is 9% of `edge`; one pair of runs gained 22% |
| keep a backlog as ranges, and charge buckets in compiled code | 7% of a core with backlogs, which probably keeps `line-rate` behind once it has any; about 2% for the shapers' steady calls |
| let the event loop leave all writes to the helpers while it reads | it takes an equal share now, beside decryption and viewers |
| continue a frame that a read has cut, without the interpreter and a copy | not measured: the load generator writes whole frames, whereas a real network cuts one in each read |
