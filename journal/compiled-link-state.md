# Link state in compiled code, and what was left of the prototype's factor

## Problem

After [the steady path was compiled](compiled-forwarding.md), `edge` and `gateway` had 1.9 times nginx's throughput per core, where a prototype had 3.2 and 3.8.
`perf` on `edge` (AMD EPYC VM, percent of a core) showed where the difference was.

| | kernel | interpreter and libc | compiled | preparing huge pages |
| --- | ---: | ---: | ---: | ---: |
| the node, 4 s after its start | 31.5 | 14 | 1.8 | 5.5 |
| the node with link state compiled, after its move to huge pages | 28.5 | 8.5 | 1.3 | 0 |
| the C relay, which copies | 36.8 | 0.1 | 0.4 | 0 |

- **The benchmark measured a transient.** Its runs ended 7 s after the start, so they paid for huge pages and did not use them.
- **The interpreter's time was per link, not per frame:** about 25 calls for each of 61 links in each of 170 polls a second, with cold caches.
- **The machine differs.** The prototype ran on a Xeon, and took 1.33 times less than the C relay. Here the node's system calls alone take 1.3 times less,
  and the C relay has 2.1 to 2.8 times nginx's throughput. So about 3.2 is the limit on `edge` at a tick of 6 ms, with no user space at all.

## Design

A link's counters and its token bucket are a `SharedRecord`: a ctypes structure whose fields Python uses as attributes, and kernels as a numpy record. The rules
(`has_tokens`, `charge_write`, `TokenBucket.refill_tokens`) are plain functions that both call. The kernels return only the links that need a decision.

| option | chosen |
| --- | --- |
| one array per field, with properties on the links | No. Each of about 90 uses in the policy would become a Python call, which idle nodes pay for. |
| one call for the whole poll, with the system calls | No. The core would no longer be free of I/O, and it saves three calls. |
| several ticks in one call, until something needs Python | No. A real relay has a heartbeat, a cut frame or a watched frame in nearly every tick, so only the benchmark would gain. |
| steady links first, then the others | Built first. It changed the order of writes, and that version had frames 7 ms late behind a simulated throttled trunk. The links now keep their order. |
| the backlog in compiled code | Not built. Its policy (fragments, reserves, stale frames) is most of the shaper, and no profile has a backlog once the node keeps up. |

## Each change by itself

Percent of a core in two runs on a quiet machine, without huge pages. Four benchmarks ran side by side, and equal runs differ by up to 15%.

| | `edge` | `gateway` | `fan-out` |
| --- | --- | --- | --- |
| before | 43.0; saturated | 48.7, 47.8 | 22.4, 24.6 |
| link state compiled | 39.3, 35.0 | 45.2, 45.2 | 21.2, 21.6 |
| and the three changes below | 35.8, 30.6 | 41.7, 42.1 | 20.0, 17.1 |
| and a tick of 8 ms | 33.5, 31.2 | 39.7, 34.7 | 22.0, 22.0 |

Those three were too small to separate that way, so their own figures are from profiles.

| change | own gain |
| --- | --- |
| A link's load is summed only after a channel has changed. An assertion compared it with the full sum in the simulation tests, and found two missed cases: discarded indexes, and changed rates. | 1.1% of a core on `edge` |
| A large block ends 256 KiB early. Each end had cut a frame, which was copied, shortened the tick and counted as a sign of a queue. | not separable |
| The measurement of floors is compiled. | None in a steady run. It took 20% of a core once `edge` had fallen behind, and helped to keep it there, as in the saturated run above. |

- **The tick** gains about 10% on `gateway`, and costs 3 ms of p99 there (9.0 to 12.7 ms). `fan-out` is at the threshold, and gained nothing that I could measure. The planner had
  allowed such a relay 14 to 15 ms all along, so plans do not change. See [the tick](tick-batching.md).
- **Huge pages stay.** Separate runs could not resolve their gain. So one arena alternated between blocks with and without them, and I compared the CPU time per byte of
  about 300 polls of each kind: 4.8% less on `edge`, 5.1% on `gateway`, 4.2% on `fan-out`. The move costs about 5% of a core for 20 to 50 s, so it repays itself in about two minutes.
  Replacing a busy node's small blocks by large ones raised its memory from 1,350 to 1,560 MiB, so they are replaced by huge blocks of their own size.
- **More threads for TLS.** The writer had assumed 2 encrypted bytes per ns, and the machine does 1.4. It now assumes 1, which gives `gateway-viewers` four helpers instead of two.
- **A restart** spent 0.22 s of 1.7 in garbage collections during its imports, which now run without them. numba takes 0.5 s, loading the 26 kernels 0.3, aiohttp 0.2 and the command line 0.3.

## Against the targets

[The manual](../docs/performance.md#one-edge) has the runs. The VM was idle, but its host was not: the C relay varied by a third between rounds.

| measure | target | each round | met |
| --- | --- | --- | --- |
| `edge` over nginx | 2.5 | 2.4, 2.0, 2.5 | no |
| `gateway` over nginx | 2.5 | 2.1, 2.4, 2.7 | no |
| `fan-out` over nginx | 4 | 4.0, 3.75, 4.0 | without margin |
| `gateway` with TLS over nats-server; nginx has no TLS in this benchmark | 1.5 | 1.8, 1.5 | yes |
| `gateway-viewers`, busiest thread; with TLS | 0.6 | 0.50, 0.39; 0.48, 0.50 | yes |
| 25 Gbit/s with TLS on 8 CPUs, p99 | 25 ms | 23 ms, and one refusal during the setup | narrowly |
| a probe; `/healthz` | 50 ms | 25, 21; 33, 33 | yes |
| `thin` | 2.5% | 5.5, 5.4, 6.8 | no; it needs a tick above the planned delay |
| a start | 2 s | 1.2 to 1.7 s for `thin`, and up to 3.0 s with 6,300 subscriptions on one CPU | only for small nodes |

The third round's output was lost for the rows with two values. An earlier series, before the last small changes, gave 2.8 and 2.6 on `edge`, 2.6 and 2.2 on `gateway`, 4.0 twice on
`fan-out`, 1.9 and 1.7 with TLS, and 17.8 ms at 25 Gbit/s. By medians the node now has 0.9, 1.0 and 1.5 times the C relay's throughput on the three profiles. Its own system calls are
about three quarters of its time, so removing all of user space would gain a third. In the first round, `edge` and `gateway` were still moving to huge pages after 45 s.

One run of `python -m benchmarks.edge full`, under a sampling profiler, saturated the event loop while its viewers were still joining, and stayed in a storm of 32,000 refusals.
Half of that time was outside the poll, and a quarter went to admitting and releasing channels. So the steady path is not what limits that case.

## What is left

| | evidence |
| --- | --- |
| the fixed cost of a poll, and the checks of 61 links | each 3 to 4% of a core |
| a frame that a read has cut | Not measured, because the load generator writes whole frames. It takes four kernel calls and a copy, and a real network causes it often. |
| acknowledgements | On loopback, `recv` also runs the sender's side of them, which is about half of its time. nginx reads single frames, and pays little of that. |
