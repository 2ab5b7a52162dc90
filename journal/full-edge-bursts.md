# A full edge under a burst of resumes

**The collapse is not fixed.** One cause is removed, and at least one remains.

## Problem

`python -m benchmarks.edge full --duration 5` ended every stream when 2,100 viewers resumed. Its relay process took 0.93 of a core, against 0.46 in 5a5796e.

That figure was no regression. It now includes the writer threads, which replaced the link workers. The event loop's thread takes 0.40 of a core,
and the whole edge 2.1 to 2.2 cores, against 3.7 for 5a5796e on the same machine.

## The first cause: requests took the polls' time

A poll works for at most 10 ms. After a long one the event loop got eight iterations, so that a probe is answered, and each iteration ran 32 requests.
The request queue's guard looked only for a long iteration, which the limit on a poll had made impossible.

The yielded iterations now end after 2 ms of CPU time, and requests take the smallest batch while a poll leaves input unread.

| longest lag of forwarding, in ms | neither | only the 2 ms | only the smallest batch | both |
| --- | ---: | ---: | ---: | ---: |
| `tests/node/io/test_poller.py`: a model in which forwarding takes 0.6 of the time | 338 | 143 | 97 | under 50 |
| 1,200 resumes on two busy CPUs, with a busy loop for 0.4 of a core in the reads; single runs | 386 | | | 32 |

In the second row the earlier viewers' p99 fell from 413 to 166 ms, and the last start moved from 1.2 to 1.8 s. A limit of 10 ms instead of 2 left
forwarding only half of the time, and the edge shed channels in its one run.

## At full size

32 vCPUs of an AMD EPYC VM. In four other runs, two of each version, the vCPUs waited 90 to 1,570 s for their host, and both versions failed before the burst.
So each row is one run.

| version | cores before the burst; p99, ms | earlier viewers ended | resumes started within 2 s | longest time between polls, ms |
| --- | --- | --- | --- | --- |
| 5a5796e | 3.69; 77 | not recorded; their p99 was 286 ms, and the children's 424 | 273 | |
| without the two changes | 2.22; 72 | 2,100 | 1,297, which then ended | 166 |
| with them | 2.14; 67 | 2,100 | 58 | 82 |

5a5796e also failed the burst here, although it had passed three runs on another day. It kept forwarding, and refused requests.

With the changes, the event loop per quarter of a second:

| ms | before | 1st | 2nd | 3rd | 4th | 5th | 6th |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| CPU time | 100 | 211 | 262 | 235 | 278 | 340 | 217 |
| reads and routing | 51 | 66 | 76 | 56 | 45 | 23 | 41 |
| writes to links | 66 | 55 | 46 | 26 | 23 | 13 | 13 |
| forks | | 33 | | | | | |
| lag | 0 | 57 | 114 | 220 | 411 | 639 | 867 |
| streams started (a count) | | 4 | 15 | 16 | 23 | 0 | 0 |

So requests no longer take the time, but something else takes about 200 ms of each 250. **That part was not recorded.** The likeliest candidate is the
rest of `process_events`. A late relay exceeds its links' token buckets, and a backlog is interpreted, on 40 links with 48,000 frames a second.
That time counts as the poll's, so `adjust_poll_size` reads less, which does not reduce it. The other candidates are accepting, and the page faults after the forks.

Next: profile `flush_links` and `_run_checks` in the first second. If the guess holds, keep a backlog as ranges, and size a poll only by the work that its reads cause.
Starting the spare workers before a burst would remove the first 57 ms of lag.

## HLS

`python -m benchmarks.hls.capacity --cpus 0-3 --load-cpus 4-31 --viewers 2100`, one run each, with the worker's changes below. The target is the first row on 4 cores, and it is **missed**.

| options | parts a second, of 10,500 | cores; of the relay process | result |
| --- | ---: | --- | --- |
| `--channels 400 --children 40` | 0 | | void, because the vCPUs waited for their host |
| `--channels 400` | 3,636 | 2.58; 0.99 | 758 channels shed. The vCPUs waited 93 s during this run and the preceding one. |
| `--channels 100 --children 40` | 10,477 | 3.33; 0.96 | no error, p99 126 ms after the listing, all 1,600 relayed streams at full rate |

The limit is the relay process's cost for each channel, and not the viewers. With 400 channels, reading and packaging took 0.5 to 0.6 of its core and the workers'
fetches 0.2, with up to 90,000 page faults a second while the windows grew. Every frame of such a channel passes the interpreter, and each part is joined, copied
to shared memory and listed. Packaging must therefore leave the relay process, or keep parts in shared memory and take frames in batches. Neither was built.

A profile of a worker showed two costs in each request. Median (range) of seven alternating runs on a busy machine, in µs for a playlist and a part of 100 kB:

| before | one callback for key updates, instead of one for each read | the reader stays in the event loop | both |
| --- | --- | --- | --- |
| 248 (234 to 285) | 211 (186 to 326) | 213 (198 to 276) | 209 (169 to 268) |

The ranges overlap, and the gains do not add up, so only "about 15%" can be said.
