# Decisions measured before the first commit

Throwaway prototypes settled four questions before the product existed. Their numbers are the starting point of every
later entry. They come from models and single-purpose relays, not from this code.

## Transport: one TCP connection per link, uvloop, a 5 ms tick

One relay on one vCPU, 22,500 frames/s, 3 Gbit/s in and 6 out. Runs varied by about 25%.

| design | µs per input frame | Gbit/s per core | p99 added delay, ms |
| --- | ---: | ---: | ---: |
| C roofline, 5 ms tick | 13 | 20 | 6.2 |
| asyncio streams | 46 | 5.8 | 1,230 (saturated) |
| uvloop, flush per iteration | 34 | 7.9 | 0.7 |
| uvloop, flush timer of 5 ms | 29 | 9.3 | 7.8 |
| **uvloop, reads and writes on a 5 ms tick** | 19 | 14 | 6.7 |
| `recv_into` and `sendmsg`, 5 ms tick | 17 | 16 | 6.6 |
| `sendfile` from a ring | 24 | 11 | 7.2 |
| UDP with GSO and GRO | 28 | 9.6 | 0.6 |
| QUIC (aioquic) | 2,670 | 0.05 | |
| TLS 1.3, 5 ms tick | 45 | 5.5 | 402 (saturated) |
| nats-server; nginx with RTMP | 44; 34 | 6.0; 7.8 | 42; 10.5 |

The gain comes from batching reads as well as writes. What failed: `sendfile` delivered a page that was overwritten
after its ACK; `SO_MAX_PACING_RATE` let a 393 KB burst through where 91 KB is allowed, so shaping is in user space;
UDP costs 155 µs per frame without offload. 10 Hz heartbeats on 30 links cost 300 idle processes 3.4 to 4 cores.

## Epoch log: our own protocol on SQLite

etcd saved 50 KB in 2.5 ms and failed over in 691 ms; the SQLite prototype took 1.4 ms and 728 ms. Speed did not decide.
When one replica was down and another returned with an old disk, etcd lost a saved epoch in 4 of 4 runs; the prototype
waited and kept it in 10 of 10. PySyncObj made no sync call in 100 commits, and the other Python libraries were
experimental or had no wheel. In simulation the five recovery rules gave 0 violations in 200,000 schedules, copy-only
recovery 28 in 20,000, and standard Multi-Paxos 708 in 20,000. The cost: one replica down plus one restart stops a
three-replica log.

## Trees: a heuristic is enough; placement decides the bill

The shortest-path heuristic with key-path search was 0.05% above the MILP optimum and took 0.09 s for 3,000 channels
(networkx: 21 s). With all headroom, against a lower bound of 37,668:

| placement | bill / bound |
| --- | ---: |
| hashed relays | 2.44 |
| three-tier CDN | 1.90 |
| 12 shards, local repair | 1.89 |
| 12 shards, detour | 1.49 |
| the same with repriced trunks | 1.39 |
| 12 shards and a standby shard, repriced | 1.30 |

None of these paid for replay or switchover overlap. Hashing failed because it leaves 1.8 channels on a trunk link, and
one channel alone needs 1.48 times its mean rate for 20 ms of queueing, against 1.06 for ten.

## Loop freedom: watermarks, not the plan

A grant requires a parent watermark strictly above the child's frozen one. With arbitrary parents, 0 of 5,000 random
schedules looped; each weakened variant looped in over 70%. With unlimited replay rate no frame was lost; a lossless
repair needed about 10% spare rate after a crash and over 50% after a silent failure.
