# A full edge under a burst of resumes

The collapse had two causes, and both are removed: requests took the polls' time, and a poll shrank for work that its size does not affect.
The last quarter of 2,100 resumes still starts after 2 s, and HLS for 400 channels still saturates an edge.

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

## At full size, with only that fix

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

## The second cause: the edge throttled its own input

**That guess was wrong.** In a profile of the burst's first 2 s, links' flushes took 11% of the event loop, of which 10% were the compiled writes.
`_update_channel` took 24%, and the checks 7%. Per quarter of a second, of which the input is 63 MB:

| | before | 1st | 2nd | 3rd | 4th | 5th |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| accepts, with forks, ms | 0 | 96 | 39 | 25 | 2 | 0 |
| checks and channel updates, ms | 10 | 15 | 40 | 87 | 203 | 194 |
| MB read | 62 | 53 | 58 | 33 | 10 | 6 |
| lag, ms | 0 | 96 | 122 | 165 | 474 | 656 |
| channels shed | 0 | 0 | 0 | 0 | 280 | 154 |

1. Forwarding needs half of the time. A poll had 10 ms, whatever had run since the previous one, so accepts and forks left a lag that could not drain.
2. The lag started the shortage checks, and their notices updated every channel. That time counted as the poll's, which halved its size down to 512 KiB.
3. Small reads cut messages while the lag grew, which is the evidence of a slow *link*. The edge shed its channels.
4. Each shed channel is updated at each check, which kept the polls long and small.

| option | decision |
| --- | --- |
| Keep a link's backlog as compiled ranges. | Not built. A backlog costs about 50 ms of each 250, for a second, and only after a long pause. |
| Limit the channel updates of a poll. | Not built. It delays repairs, and leaves the accepts. |
| **Size a poll by its reads and writes alone, and give it four times the duration of all other work since the previous one, from 10 to 50 ms.** | Chosen. A saturated node has no other work, so it still answers probes after 10 ms. |
| The same, with five times the size in one round of reads. | Failed. An idle node's size is an unmeasured 16 MB, and its first poll in a burst of 250 replays took 0.7 s. |
| The same, with at most 16 MB. | Failed in the model: a full edge needs 19 MB after 30 ms of other work. A long poll now reads in rounds, until its duration is over. |
| **One fork in each iteration of the event loop.** | Chosen. Three took 55 ms in one pause of 109 ms. The links' buckets hold 50 ms, so that pause left them a backlog for 1.3 s. |

| longest lag in the model of `test_poller.py`, s | other work of 15 ms between polls | of 30 ms | of 30 ms in each check |
| --- | ---: | ---: | ---: |
| only the sizing by reads and writes | 0.67 | 1.17 | 0.72 |
| with the longer polls | under 0.12 | under 0.12 | under 0.12 |

`python -m benchmarks.edge full --duration 4` on 32 vCPUs. The first two runs had a profiler attached.

| version | streams ended, of 3,700 | p99 delay in the first 2 s, ms: viewers; children | resumes started within 2 s; longest answer, s |
| --- | ---: | --- | --- |
| before | 3,700 | 1,006; 996 | 33; 2.67 |
| the new sizing | 0 | 180; 169 | 1,524; 2.66 |
| the same | 0 | 154; 138 | 1,642; 2.36 |
| with reads in rounds, and one fork in each iteration | 0 | 140; 126 | 1,693; 2.30 |

The limit on forks showed no gain of its own: the longest pause was 86 ms with it, against 109 and 56 ms, and the links still had a backlog for 0.8 s.
Four further runs on another machine were void, because its vCPUs waited 320 to 510 s for their host. What remains of the 2 s is about 0.3 ms of the event loop
for each request, the first 0.3 s of accepts and forks, and one full garbage collection of 34 to 54 ms.

## Joins at a fresh edge

CPU admission refused none of 300 simultaneous joins for 100 or 250 new channels (`benchmarks.edge steps`, one run each). 300 *resumes* for 250 new channels
do fill the core for over a second, with interpreted replays and 40,000 page faults a second. In two runs a third of them started after 2 s, most after a 503, and no stream ended.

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

Frames of such channels now bypass the feed like any others, and go straight to the packager. With 128 channels and 500 viewers, in one run each, the event loop's
busy share of a profile fell from 70 to 59%, and the process from 0.45 to 0.43 core. That is about 3.3 ms a second for each channel, so 400 still exceed one core.
The rest is spread over the join of a part (4%), its playlist (6%), the workers' fetches (6%) and the reads (5%).

A saturated edge admits new channels whenever one sample is under 90%, and then sheds running ones. With a busy loop in the reads, so that about 90 of 128 channels fit:

| admission of new channels; one run each | parts a second, of 2,000 | channels shed |
| --- | ---: | ---: |
| as it is | 1,133 | 112 |
| a prototype: above 60% in two samples, only a quarter of the channels that would reach 80%; "full" also needs two samples | 1,506 | 21 |

The prototype is not in the product. In the burst of 300 resumes above it refused 442 requests instead of 168, and 7 streams ended, although that run also had the poll of 0.7 s.

A profile of a worker showed two costs in each request. Median (range) of seven alternating runs on a busy machine, in µs for a playlist and a part of 100 kB:

| before | one callback for key updates, instead of one for each read | the reader stays in the event loop | both |
| --- | --- | --- | --- |
| 248 (234 to 285) | 211 (186 to 326) | 213 (198 to 276) | 209 (169 to 268) |

The ranges overlap, and the gains do not add up, so only "about 15%" can be said.
