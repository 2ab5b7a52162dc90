# Writing to 2,100 viewers without delaying overlay children

viewer-workers.md replaces this design.

## Problem

2,100 viewers at 4 Mbit/s and 30 fps are 63,000 writes and 8.4 Gbit/s. One keyframe for all of them is 250 MB. On the
event loop that also relays, that blocks the children for longer than half of their 200 ms suspicion timeout. I expected
to need worker processes.

## Measurements

The HTTP API above a synthetic frame source, 2,100 loopback readers, single runs of 6 s. *Lag* is how late a 5 ms timer
fires, which is what an overlay link would wait.

| change | channels | user CPU, cores | lag p50 / p99 / max, ms |
| --- | ---: | ---: | --- |
| all writes in one loop iteration | 1 | 0.38 | 27 / 122 / 136 |
| | 20 | 0.45 | 28 / 111 / 125; viewers were lost |
| slices of 3 MiB | 1 | 0.41 | 1.0 / 57 / 95 |
| | 20 | 0.45 | 2.3 / 11 / 123 |
| slices of 1 MiB | 20 | 0.44 | 1.1 / 5.0 / 117 |
| slices of 2 MiB, one shared HTTP chunk per frame | 1 | 0.24 | 0.7 / 4.2 / 37 |
| | 20 | 0.30 | 1.3 / 2.5 / 3.5 |
| | 700 | 0.43 | 2.3 / 5.1 / 119 |

The kernel took 0.45 to 0.64 cores in every row; on loopback that includes the receivers' TCP processing.

The long stalls that slicing left were the garbage collector: 88 to 141 ms each, 5 to 15% of the time. My zero-copy
path made a `memoryview` per viewer and frame, and those are tracked objects that survive until their slice. One copy
per frame into an untracked `bytes` chunk, shared by the channel's viewers, ran no collection at all. I did not find the
cause of the single 119 ms stall with 700 channels. Removing `TCP_NOTSENT_LOWAT` gained nothing, so it stays: it keeps a
stalled viewer's backlog out of the kernel.

## Choice

One process. A viewer that waits for its slice accumulates frames, so the write count falls when the core is full. On a
real cluster the child's p99 rose from 24 ms to 22 to 35 ms with 20 channels, from 66 to 73 ms with one and from 25 to
26 ms with 200. Workers would need a second copy of every channel and their own ordering state.

The edge is then at 0.95 cores, so this is its limit: it cannot also relay a full 6 Gbit/s. While all 2,100 connect at
once the child's p99 is 49 to 56 ms, because request handling is not sliced.

These runs precede the direct `writev` path. That path again made a view per viewer and frame, so viewers now share
one. I could repeat the benchmark only on cores that a 300-node cluster was using too. In three runs every viewer still
got its rate without a gap, and the child's p99 rose from 64 to 72 ms to 83 to 105 ms.

Responses use chunked encoding although a close-delimited body would need no copy, because some clients read a body
without chunks or a length to its end before they return anything.
