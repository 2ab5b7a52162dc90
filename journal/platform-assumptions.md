# What the code assumes about its platform

Each assumption was compared with the installed source (uvloop 0.24, aiohttp 3.14.5, numba 0.68), with tcp(7), or with
an experiment. The text of ISO/IEC 13818-1 was available only in excerpts, and in the comments of other parsers; the
rules below that those did not cover are from the model's memory of it, and real muxers other than ffmpeg were not tried.

## Mismatches

| subject | assumed | found | change |
| --- | --- | --- | --- |
| uvloop and aiohttp, HTTPS | The connection limit counts every connection. | aiohttp sees one only after its TLS handshake, which may take 60 s. Silent clients could use up the descriptors of the overlay links. | HTTPS has its own accept loop, which counts handshakes and ends them after 10 s. |
| uvloop, timers | A margin of 0.5 or 1 ms prevents an early call. | The delay is rounded and the start is floored. Of 300 timers, 256, 154, 37 and 0 were early with margins of 0, 0.5, 1 and 1.5 ms. | Viewer deadlines use 1.5 ms. The link poller keeps 0.5 ms, because an early poll only sets its timer again. |
| uvloop, `sock_connect` | An IP address needs no resolver. | It calls `getaddrinfo` without a socket type, which skips the shortcut for literals. The first link took a node from 1 thread to 5. | Links connect with the socket's own `connect`. |
| uvloop, TLS transports | `get_write_buffer_size` is the whole backlog. | It omits what the TCP transport below holds, which can be the previous backlog. | None. A slow HTTPS viewer is ended after up to twice the limits, which the manual states. |
| numba, `cache=True` | The cache follows the source. | It follows the file of the cached function only. After a pull, a kernel ran the old code of its callees. | The stamp covers all of `planning/`. Deleting caches in `scripts/install` was tried first, but misses a plain `git pull`. |
| MPEG-TS, CRC | A table is intact. | A damaged PMT replaced the good one, and was repeated before keyframes. | The CRC is checked, with zlib on bit-reversed bytes. |
| MPEG-TS, sections | One section per PID and packet. | Programs may share a PMT PID, a PAT may have several sections, and a section may end after the next `pointer_field`. Each case lost the stream's keyframes. | Sections are reassembled and matched by program number. |
| MPEG-TS, `random_access_indicator` | It is in the first packet of the keyframe. | It refers to the next PES packet, and may come in an earlier packet with the clock reference. | Both forms are accepted. |
| MPEG-TS, repeated tables | Copying their packets is harmless. | A PMT's packet may carry the clock reference, which a copy would repeat. A keyframe during an incomplete table was not marked. | New packets are built from the section. |
| TCP, congestion window | An idle link can send at its reserved rate at once. | By default Linux times out the window of an idle connection, and limits the send buffer to 4 MiB. Loopback and the emulator show neither. | The deployment guide sets the sysctls. Their effect was not measured. |
| SQLite, directories | Syncing the data directory's parent is enough. | Further ancestors that `mkdir` created were not synced. | Each is synced. |

## No mismatch

- SQLite syncs the WAL at each commit with `synchronous = FULL`, and exclusive locking needs no shared memory.
- A wrong guess: the write with which a starting replica syncs its file stores an unchanged header, and SQLite might
  skip it. Version 3.40.1 appends a WAL frame each time. A test now watches for that.
- `TCP_USER_TIMEOUT` is in milliseconds, covers a zero window and overrides the keepalive count.
- uvloop sets `TCP_NODELAY`, names the `handle` when a callback raises, and removes the reader of a cancelled `sock_recv`.
  Its plain transport counts the writes that it defers, so a direct `writev` at a backlog of 0 keeps the order.
- Link writes stay within `IOV_MAX`. A longer `writev` to a viewer fails and falls back to the transport.
- aiohttp cancels a handler when its connection is lost, and then discards the unread body. Only a publisher that
  closes without waiting for its answer can lose its last frames that way.
