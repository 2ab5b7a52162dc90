# Counting viewers, ingest and TLS in the planner

## Problem

The scheduling delay and the preferred output of a relay followed from its output alone. A relay process with 500 channels and their
viewers uses about 0.4 core before it sends anything, and an origin with 190 channels 0.49 (records) to 0.76 (MPEG-TS). With TLS, two
link workers use 1.3 cores for 8.4 Gbit/s.

## Choice

Each of these is a cost in cores: 25 µs per received frame, 100 µs per published frame, and 0.08 core per Gbit/s in each link worker.
One core adds 7 ms, which is the earlier 0.35 ms per Gbit/s. The number of viewers is not a term, because the relay process pays per
channel (viewer-workers.md). What the input leaves of the core is the node's preferred output. It is a preference and not a limit: the
constants are from one machine, so a limit would refuse feasible requests on a faster one. A node that is really full refuses by itself.

First plan of curlew, bill over the lower bound:

| terms | frame traces | VBR | CBR |
| --- | --- | --- | --- |
| output only | 1.532 | 1.513 | 1.354 |
| and ingest | 1.533 | 1.514 | 1.356 |
| and received frames, without ingest | 1.540 | 1.523 | 1.360 |
| both | 1.543 | 1.526 | 1.362 |
| both, with `--data-tls` | 1.557 | 1.540 | 1.372 |

The 0.7% is the price of 2 to 3 ms more per hop. The model is linear and so too low near saturation: at the busiest edge's load, its
children's viewers measured a p99 of 59 to 162 ms from the publisher. The hop margin covers only part of that.

Batching in the viewer workers is not reserved, because it takes only the delay that a frame has left.

## The compiled path

[The compiled path](compiled-forwarding.md) changed three costs of the event loop's thread. They are fitted to single runs on a busy machine.

| cost | before | after | evidence |
| --- | --- | --- | --- |
| a received frame, with its viewers | 25 µs | 18 µs | `gateway-viewers` took 0.64 core for 21,500 frames a second and 6.2 Gbit/s; the model gives 0.64 |
| a Gbit/s of output | 0.05 core | 0.04 core | the same run |
| a Gbit/s of TLS | 0.08 core in each of two link workers | 0.035 core | decryption, which no helper shares |

TLS no longer has a limit of its own. It is one more cost of the same thread, so an idle relay prefers up to 14.7 Gbit/s with TLS instead of 10.
Like the link workers' limit, that assumes further CPUs: one core alone encrypts and sends about 10 Gbit/s.

## On a quiet machine

The costs were fitted again after [link state was compiled](compiled-link-state.md), to one or two runs of each profile.

| cost | before | after | evidence, in cores |
| --- | --- | --- | --- |
| a Gbit/s of output | 0.04 | 0.027 | With 7 µs per received frame, this gives 0.19, 0.32, 0.37 and 0.84 for `fan-out`, `edge`, `gateway` and `line-rate`. They took 0.20, 0.32, 0.39 and 0.81. |
| a received frame, with its viewers | 18 µs | 14 µs | The event loop of `gateway-viewers` took 0.47. |
| a Gbit/s of TLS | 0.035 | 0.02 | It took 0.64 with TLS. |
| a published frame | 100 µs | 85 µs | MPEG-TS ingest takes 74 to 89 µs, and 105 with TLS. |
| delay per core | 7 ms | 9 ms | The tick grows with the load. The model gives 10, 13, 14, 13 and 23 ms for `fan-out`, `edge`, `gateway`, `gateway-viewers` and `line-rate` with TLS. Their p99 were 9.4, 11.2, 12.9, 13.1 and 17.8. |
| preferred load | 1.1 | 0.8 | Reservations exceed the sent rate by about a third, so this is the target of 0.6 for the busiest thread. |

An idle relay now prefers up to 17 Gbit/s with TLS instead of 14.7. I did not measure the bill: the delay of curlew's busiest relay falls by under 1 ms.
