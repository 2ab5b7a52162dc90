# The cost of TLS

## Problem

With `--data-tls --http-tls`, encryption was most of a full edge's CPU time, and a dead neighbour's 2,100 handshakes took 7 core-seconds.

## Options

One process encrypts and sends to 1,500 loopback sockets in turn; the medians of 21 interleaved rounds, in µs, on a busy AMD EPYC VM.

| writer | 15 kB | 45 kB | server's handshake |
| --- | ---: | ---: | ---: |
| no TLS: the roofline | 10.8 | 15.1 | |
| `ssl` (OpenSSL 3.0), with one outgoing BIO for all | 28.1 | 54.3 | 3,050; without tickets 5% less |
| pyOpenSSL (the OpenSSL 4.1 of `cryptography`) | 24.7 | 44.7 | 1,670 |
| and `MODE_RELEASE_BUFFERS` | 24.1 | 43.6 | 1,430 |
| and AES-128 | 24.7 | 42.7 | 1,420 |
| `AESGCM` on records that all viewers share | 15.5 | 26.2 | |

I expected the newer OpenSSL's AES to be the gain. Most of the time is in the four copies around it, and in buffers that are cold
because each connection has its own. The kernel had no TLS module.

## Choice

(The links' kernel has [since replaced](viewer-hot-path.md#compiled-writes-in-forked-workers) `records.py`.) pyOpenSSL does the handshake, and `records.py` then seals TLS 1.3 records with `cryptography`'s AEAD, as kernel TLS would. The risk is a
repeated nonce, so OpenSSL's output is discarded after the takeover, and a viewer's key is taken over only if it opens the last record
that OpenSSL sent. TLS 1.2 stays in OpenSSL. The sealer updates its key every 2^23 records. The tests run both directions against the
standard library.

Data links use the same layer. Before, `ssl` took 34% of a relay process that used 0.34 core for 0.4 Gbit/s in and 0.24 out. After, it took
47% of 0.22 core for 0.4 in and 0.64 out: 0.10 instead of 0.18 core per Gbit/s. These are single profiles.

## Review

A second reading against RFC 8446, with `openssl s_client` and the standard library as clients, found no way to repeat a nonce. OpenSSL
sends no ticket with these options, and the record count would include one. It found four defects; the first three have a test that failed before.

| defect | correction |
| --- | --- |
| A client that negotiated `max_fragment_length`, as embedded players do, got 16 KiB records and failed. | pyOpenSSL cannot report that limit, so the takeover waits until OpenSSL has written one full record. |
| A client's request for a key update was ignored. | An info callback sees the message, and the sealer's `KeyUpdate` precedes its next record. |
| A failed handshake closed the connection without an alert. | The alert is sent. |
| A link worker charged its bucket before the write, so a pause between the two allowed a second burst. | It charges afterwards, like the shaper. |

`run curlew-24 --data-tls --video vbr` passed with its three faults and 20 link workers; their thresholds were lowered to 6 and 0.1 Mbit/s for it.

## Link workers

That was not enough. Curlew's busiest edge relays about 6.4 Gbit/s to 45 children, and with 1.6 the relay process already used 0.77 core.
I did not try threads: each record would hand over the interpreter lock.

Above 1 Gbit/s, the direction of a link that carries frames moves to a link worker, with its key. Output travels through shared memory,
once for all children. Input returns on a loopback TCP connection, because that keeps backpressure and the poller unchanged, and a Unix
socket's buffer is too small on older kernels. The worker repeats the shaper's bucket; otherwise its own stall would become a burst above
the reservation. With 6.4 Gbit/s the relay process then uses 0.59 to 0.68 core, and each of two link workers 0.63 to 0.70. That run also
has the shared command stream of viewer-workers.md, whose share I estimate at 0.06 core and did not measure alone.
