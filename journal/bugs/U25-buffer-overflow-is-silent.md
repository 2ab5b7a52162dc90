# U25: an overflow of an input's socket buffer is silent

Found by a review of the project's code and records.

**Symptom.** With Linux's default `rmem_max`, a keyframe of over 240 kB that is sent at once lost datagrams. They counted as `rejected_datagrams`, which is no error.

**Cause.** The kernel has one counter for the drops of the source filter and of a full buffer.

**Fix.** After each full batch, the reader asks how much of the buffer is in use. Drops beside a buffer that was half full are `overflow_datagrams`, an error, and the log names the setting.
The datagrams are still lost. `SO_RCVBUFFORCE` requires `CAP_NET_ADMIN`, and several sockets on one port lose the order and do not divide multicast. Neither was built.
Like any damage before the origin, the loss gives no gap marker.

**Cost.** One system call for each 32 datagrams of a burst. Another sender's datagrams in the same second as such a burst count as an overflow.

[XD1](XD1-second-sender-counts-as-overflow.md) has since replaced the measurement.

**Attempt.** A prototype outside the product spread one port over several sockets with `SO_REUSEPORT` and a random filter, and sorted the datagrams by `SO_TIMESTAMPNS`.
Of a burst of 760 datagrams (1 MB) with the default limit, one socket kept 184, four kept 722, and eight kept all, in the right order. It was not added. Each poll would read eight sockets
for every channel, twice to know that no earlier datagram is still arriving. The order would depend on the wall clock, another process of the user could share the port, and multicast would gain nothing.

A gap marker was rejected too. The kernel's count does not tell which picture is damaged, and HLS would omit every GOP whose keyframe overflows.

**Test.** `tests/node/ingest/listeners/test_udp.py`
