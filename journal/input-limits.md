# Budgets for unauthenticated input

**Problem.** The request pacer delayed answers, but the work precedes the answer: accepting, the TLS handshake, and parsing. Sixteen clients with one-byte chunks
ended an origin's streams, 570 incomplete requests held 1 GiB, and clients whose paced requests timed out reconnected without any limit (CD5).

| option | result |
| --- | --- |
| Lower aiohttp's limits for lines and headers | Not built: 16,384 connections multiply any size that still fits a signed token. |
| Count chunks | Not built: tiny TLS records and chunk extensions cost as much. |
| Measure above TLS | Not built: the loop has by then read and decrypted 256 KiB. |
| **Measure each read below TLS, and stop reading** | Chosen. It needs the `SSLProtocol` classes of uvloop and asyncio, which are not documented. |

New connections have a budget of their own, so that pollers on old ones do not delay a publisher. A client that authenticates gets its time refunded.
The request pacer remains, because one read can hold 200 pipelined requests.

`python -m benchmarks.floods`, without TLS, one run each on three CPUs of a busy machine. The figures are the flooded process's CPU, its memory, and the failed joins of 8.

| case | 5a5796e | now |
| --- | --- | --- |
| `origin-chunks` | 100%, 87 MiB, 8; the stream ended | 62%, 54 MiB, 0 |
| `origin-polls` (CD5) | 93%, 221 MiB, 5; delay 623 ms | 62%, 91 MiB, 0; delay 21 ms |
| `publisher-chunks` | 28% (all at the start), 64 MiB, 1 | 15%, 53 MiB, 0 |
| `origin-garbage` | 102%, 53 MiB, 4 | 27%, 52 MiB, 0 |
| `origin-silence` | 12%, 57 MiB, 0 | 33%, 58 MiB, 0 |
| `frontend-1-garbage` | 95%, 198 MiB, 0 | 61%, 98 MiB, 0 |
| `frontend-1-silence` | 22%, 920 MiB, 0 | 59%, 169 MiB, 0 |

| step | its own gain |
| --- | --- |
| aiohttp calls `resume_reading` for each chunk that a handler reads; skip it unless paused | a slowed publisher: 21% to 10% |
| 20 ns per byte instead of 8, which would have limited one MPEG-TS packet per TLS record to an estimated 35 Mbit/s | the same: back to 15% |
| Charge a request 0.2 ms instead of 0.1 | `edge-polls`: 88% to 55%, and 3 failed joins to 0 |
| No traceback for a failed handshake, whose cycle kept the TLS buffers | `frontend-1-garbage`: 404 to 98 MiB |

**Costs.** A publisher's read of 20 KB takes 4.7 µs more in isolation. `benchmarks.ingest` gave 116, 140 and 109 µs per picture before, and 148, 118 and 131 after
this and other changes; the machine was too busy to resolve the difference.

## Edges (IN2)

An edge paces neither accepts nor handshakes by these budgets, because they look like a kick-off. In `edge-headers`, 14,000 clients send
incomplete headers, and reconnect whenever they are closed. Their input shared the queue of the viewers' requests, which expired behind it.

Without TLS, on four CPUs that the flood and two other test clusters also used:

| option | failed joins of 8, in each run | decision |
| --- | --- | --- |
| before | 5, 6 | |
| Pace the addresses whose connections closed without a token | 2, 2, in earlier runs | Left out: HTTPS viewers behind the same proxy would wait behind the flood. |
| Incomplete input gets the time that requests leave | 2, 1 | Left out: the flood then takes all spare time, and a request in two reads waits behind it. |
| **Incomplete input gets 10% of the time, and joins the request that completes it** | 2, 2 | Chosen. The last two or three joins of each run took about 50 ms. |

**Not solved.** All failures fell into the first 6 s, in which the edge accepts and reads the 14,000 connections for the first time.
