# Output without a copy, and pacing

## Problem

`sendmsg` was 43% of a full edge's time, and even the C relay had only 2.1 to 2.4 times nginx's throughput per core. I expected
`vmsplice` and `splice` to remove most of that 43%. They save about a tenth of the total, and only on sockets that are not paced.

## The C prototype

The C relay switched its method every ten ticks, so each row compares methods within one run. Figures are µs per input frame,
in two or three runs on a loaded machine. The receive copy stays in all of them, because the replay buffer needs the bytes.

| profile | sockets and pages | `writev` | `vmsplice` and `splice` | the same, with `tee` for equal queues |
| --- | --- | --- | --- | --- |
| `edge` | BBR | 22.4, 20.1 | 31.1, 30.5 | 29.6, 28.9 |
| | Reno | 23.3, 23.6, 18.7 | 20.0, 21.2, 17.6 | 19.1, 20.2, 17.4 |
| | Reno, huge pages | 23.1, 19.5 | 19.8, 16.7 | 18.8, 16.5 |
| `fan-out` | BBR | 88, 91, 91 | 86, 103, 93 | 82, 98, 89 |
| | Reno | 83, 78, 78 | 75, 72, 66 | 75, 68, 60 |
| | Reno, huge pages | 72, 65, 87 | 62, 63, 80 | 62, 64, 84 |

- **BBR made splicing 40% slower on `edge`.** Without the `fq` queueing discipline it paces with a high-resolution timer, and a
  sender that does not copy is ahead of the pacing rate at every 64 KiB. Arming the timer and its interrupt were over a third of
  the time. The copying node spent about 11% there.
- An earlier trial of Reno had shown no gain, and so did my first. A socket that starts with BBR keeps pacing after a change of
  algorithm. The listener must have Reno, and the accepted socket can then change to BBR.
- Most of `sendmsg` is neither copy nor allocation. It is the work for each 64 KiB segment and its acknowledgement, which loopback
  charges to the sender. Taking and dropping a reference to each 4 KiB page then costs more than half of what the copy did.

## In the node

Measured by switching within a run. The rows marked * compare medians of single ticks. The others compare means, which varied by 3%.

| change | `edge` | `fan-out` | kept |
| --- | --- | --- | --- |
| splice writes of 128 KiB or more * | gains 7 to 10% in four runs | gains 11% in two | yes |
| the same by means, partly on a quieter machine | gains 0 to 9% in six runs | gains 0 and 4% | |
| splice from 256 KiB * | as from 128 | as from 128 | no |
| splice from 64 KiB | 3% slower than from 128 | 0 to 2% slower | no |
| splice from 24 KiB | 8% slower than from 128 | 0 to 5% slower | no |
| `tee` for equal queues * | none | gains 5 and 9% | no |
| huge pages, faulted in beforehand * | gains 3 and 4% | none | no |
| `TCP_QUICKACK` off on incoming links * | none | | no |

A ctypes call and the address of each buffer cost about 7 µs per write with cold caches, so small writes stay copies. `tee` helps
only children that take exactly the same channels at a high rate, which the benchmark has and a plan rarely does.

- **Huge pages** failed three cold starts of three. The VM returns free 2 MiB ranges to its host, and faulting one back in took
  8 ms, against 0.1 ms for one that was still backed and 1 ms for 512 small pages. A full edge fills a block in 5.6 ms. A
  background thread hides the stall, but is charged the time.
- **`sendfile` from a memfd** needs no ctypes, but takes one range per call, and a child's frames are rarely adjacent. Not built.
- **Acknowledging on arrival**, by a window clamp or `SO_RCVLOWAT`, would take the 10% that `recv` spends on acknowledgements out
  of the measured process. The machine would still do that work, so I did not use it.

## Which links are not paced

BBR tolerates loss far better than Reno on a long path, and it is the operator's choice. So only a link whose handshake measured
a round trip of 200 µs or less stays with Reno, and only where the default is BBR. CUBIC does not pace, and is left alone. Links
between sites keep BBR and its timers, and I could not measure whether splicing gains on them.

## When a block may be reused

On loopback the receiver's socket refers to the sender's pages until the receiving process reads them, which a paused process
never does. Neither a TCP acknowledgement nor a closed connection proves anything. The options were:

| option | cost |
| --- | --- |
| fresh pages for every block | 1 ms per 2 MiB, which is a third of the node's time |
| the child reports how many bytes it has read | one field in a ping that it already sends each second |

Each block records, for each connection that spliced from it, how many bytes the child must have read. If any child has not
confirmed that when the block's turn comes, 3 s later, the block is unmapped and the kernel keeps the pages that are still in use.
A confirmation counts only up to the bytes sent so far. Bytes outside the arena are always copied, because the allocator reuses
them. With the check removed, the five tests of a paused receiver read overwritten frames.
