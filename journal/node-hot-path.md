# The node's hot path

The goal was twice the Gbit/s per core of nats-server and nginx, and at most 1.25 times the CPU time of a C relay.
[The manual](../docs/performance.md) has the current figures. The first pass, described first, reached 1.6 times nginx on the edge
profile and 1.8 times on fan-out. [The second](#the-second-pass) replaced its replay buffer. Times below are µs of CPU per input
frame on the edge profile, unless stated otherwise.

## The problem

The prototype had taken 17 to 19 µs. The first run of `benchmarks/relay` gave the real node 28.2, against 11.8 for the C relay,
39.1 for nginx and 43.5 for nats-server. `perf` put 44% of the node's time in user space. The largest part was eviction: four
times a second, each channel scanned its dictionary of 90 frames to delete 7. Copying each frame out of the receive buffer, with
`malloc` and `free`, was another 7%.

Measuring was the harder problem. On a shared host the same C relay took between 11.5 and 20.9 µs, probably depending on which
physical cores the vCPUs had. A difference under 15% between two medians below is no evidence. `perf`'s shares were steadier, so
I used them to choose what to try.

## What was tried

The first four rows ran alternately, four times each.

| change | median (range) | gain by itself | kept |
| --- | --- | --- | --- |
| dictionary of `bytes` frames | 29.0 (22.4-34.5) | | |
| consecutive frames in a list, evicted with one slice deletion | 27.0 (21.8-27.7) | 7%; user space from 44% to 37% | yes |
| plus an arena: frames are views of reusable 2 MiB blocks, and all reads precede all parsing | 21.7 (20.4-25.8) | 20%; user space to 31% | yes |
| plus huge pages for the blocks | 21.5 (18.0-25.3) | none | no |
| plus (block, offset) in the replay buffer in place of views; on other CPUs | 23.4 (18.4-26.6) | none | no |
| in place of the arena, one `bytes` object per `recv`, with views of it; one run | 33.9, against 27.6 | -23% | no |
| `MAP_POPULATE` for new blocks | 26.1, against 26.1 | none, nor in the cold p99 | no |
| Reno in place of BBR on the links; one run | 22.2, against 18.6 | none | no |
| a tick of 6 or 7 ms | see [the tick](tick-batching.md) | | no |

- **One `bytes` per read** looked like the simplest way to avoid the copy. `recv` allocates the maximum and shrinks it, which
  fragmented the heap: `_int_malloc` took 15% of the time, and memory rose from 1,232 to 1,583 MiB.
- **Huge pages** were worse than useless once. The VM returns free huge pages to its host, so one run spent 87% of its time
  in first-touch faults and fell so far behind that it closed a child's link.
- **The arena's hazard** is that a reused block changes a frame. A block is reused only if `mmap.resize` succeeds, which Python
  refuses while any view exists. A view that is held too long therefore costs memory, never correctness.
- **The arena's cost** is 45 MiB on a full edge, because a block lives until the last of its channels expires it. That puts the
  edge 206 MiB above 3 s of input, where the target was 150 and the baseline had 162.
- Views are tracked by the garbage collector, so the collection threshold is above the size of one eviction batch.

Together, against `baseline` and alternately: edge from 26.5 (worst 27.6) to 22.6 (22.9), fan-out from 136 (147) to 115 (140), and
the edge's p99 from 10.4 to 8.2 ms. That is less than the sum of the steps above, which shows how noisy those were.

## Viewers

The inherited edge profile sends all 750 channels to one connection. A real edge has at least one HTTP connection per channel,
and each frame is then its own system call. That profile saturated the core. The chunk encoder's copy and uvloop's write queue
took 16% of the time, so a viewer without a backlog now gets `writev` of the frame's view. With 400 viewers this gave 37.5 µs
(33.2-43.1) against 45.5 (33.4-46.7), five runs each. A backlog still holds shared copies: a view would let one stalled viewer
keep whole blocks for two minutes. With 750 viewers and 30 children the core is still 70 to 96% busy.

## Idle memory

An idle node had 58 MiB, and the target was 50. Ten of them were typer and the pydantic that it imports, which are unused once
the arguments are parsed. `relaytree node` now executes a new interpreter in the same process: 48 MiB.

## Lightly loaded nodes

In a 30-edge cluster with curlew-300's load per node, an edge woke 71 times a second and used 450 µs each time. The profile was
flat: 37% kernel, and no Python function above 6% apart from the event loop and the system calls. The same work is several times
slower than on a busy node, which points to cold caches. The changes above gave 87.5 µs (worst 90.6) against 94.7 (126) on the
`light` profile, which is within the noise. Removing a scan of all links from each poll showed no gain in three pairs of
simultaneous cluster runs (81.9, 81.3 and 84.7 µs per delivered frame, against 84.9, 80.0 and 79.2; all on an overloaded machine).
It is kept because its cost grew with the link count. The remaining lever is the number of wake-ups, which the tick controls.

## What limited it after the first pass

The C relay itself has only 2.4 times nginx's throughput per core on the edge profile, and 2.1 times on fan-out. Twice nginx would
need the node within 20% and 5% of C; it is within 54% and 20%. On the edge profile, `sendmsg` takes 43% of the node's time, `recv`
22%, per-frame Python 15%, and per-link Python and the event loop the rest. The per-frame time is spread evenly over the lines that first touch a
channel's objects, so it is probably cache misses: each channel is visited once per 12 MB of traffic.

I expected the prototype's lead of 1.8 to 2.0 to be a floor. It was nearer a ceiling.

## The second pass

Separate runs on a loaded machine differed by 30%, so I switched between variants every three ticks within one run, and compared the
medians of CPU time per byte. That resolves about 1%.

| change | gain by itself | kept |
| --- | --- | --- |
| one array per field for all channels; positions in place of views; adjacent frames queued as one buffer | parsing from 5.2 to 3.6 µs, expiry from 0.85 to 0.1; timers, in separate runs | yes |
| [Reno on near links](zero-copy-output.md) | about 11%, from `perf`'s shares | yes |
| [`vmsplice` for large writes](zero-copy-output.md) | 7 to 10%; 11% on fan-out | yes |
| [a 6 ms tick while polls are short](tick-batching.md) | 3 and 7%; 5 and 7% on fan-out | yes |
| a read loop with fewer calls | -1 to 6%, by a coarser comparison | yes |
| all small writes in one `map`, with the shaper's accounting before and after | none | no |
| no per-channel list of positions at all, as a bound for a shared log with back pointers | 2% | no |
| Debian's optimized interpreter, on the parsing loop alone | 15% of that loop | not ours to choose |

- The parsing loop takes 1.1 µs per frame with warm caches and 3.6 in a node. Each poll copies 2 MB through a 1 MB cache, so the
  interpreter's own code and data are cold too. Dense arrays cannot help with that.
- **Memory** fell from 206 to about 105 MiB above 3 s of input. Each channel used to keep its own checkpoints and was visited every
  0.25 s, so a block lived up to 3.5 s. One copy of the array of sequence numbers, every 50 ms, now expires all channels.
- **A changed channel leaves the hot path at once.** The arrays hold a copy of its receivers, which would otherwise be stale between
  an unsubscription and the next update.
- **Cold starts** failed on a loaded machine, before and after this pass, when the VM's host had to back new memory. The benchmark
  now keeps 3 GiB backed.
- **Viewers and light nodes** gained 3% and 9%, both within the noise. Their profiles are flat apart from the system calls: `writev`
  and `recv` are 55% of the time with 400 viewers, and no line of Python has 4%.

What is left on the edge profile is two thirds kernel: `recv` 30%, the 30 small writes 20%, and the large write 15%.

The result is twice nginx on fan-out in every series, but on edge only while the host is quiet, and then without margin: 1.9, 2.2, 1.7
and 2.2 in four pairs of runs. Beside other load it was 1.2 to 1.4. A saturated nginx reads several frames per call, and its figure
stops falling, while the node's cache misses cost more. The node then used 1.3 times the C relay's time on both profiles.

## The third pass

The edge profile stood at 1.85 times nginx, and I wanted twice with a margin. The pass saved about 7% of the CPU time, which is not
enough: 1.9 times on a quiet host and 1.8 on a busy one.

`perf` gave `recv` 25%, the 30 small writes 20%, the spliced write 19% and user space 35%. I switched between variants every seven
ticks within one run, in random order, and compared CPU time per byte. Two identical variants differed by up to 1%, and once by 4%.
Each figure is from one run, on `edge` unless stated otherwise.

| change | gain by itself | kept |
| --- | --- | --- |
| reads adjacent in memory, so that a run of frames spans links | 2 and 5% | yes |
| one parsing call for all reads of a poll, which that requires | not measured | yes |
| 16 MiB blocks on a busy node | 1.5 and 2% | yes |
| positions staged in one array, and moved to the channel's own every 32 frames | 1.2 and 1.4%; storing no position at all gains 4% | yes |
| `writev` in place of `sendmsg` | none; 2% on `small`, 1 to 4% on `light` | yes |
| one idle block is kept | none measurable; page faults were 2.4% of a cluster node's time | yes, for 2 MiB |
| lists in place of the arrays; memory views of them; a copy of them as a prefetch | -2 to 2% | no |
| the shaper and the connection inlined into one loop | 2%; 8 to 9% on `small` | no; it bypasses TLS and duplicates both |
| the same order of work, with the calls kept | none | no |
| a viewer's write path inlined | 2% on `viewers`, 3% on `light` | no |
| huge pages, faulted in beforehand | 0, 0, 5 and 0% | no |
| copies in place of `vmsplice` | -2 and -6% | no |
| `SPLICE_F_MORE`; edge-triggered epoll; splicing from 400 KB | none | no |
| a `timerfd` in place of the event loop's timer, at the same mean tick | none, nor on `light` | no |
| a tick that is 1 ms longer | 1 to 3% | no; the cold p99 would reach 10 ms |

- **A block's end** fell into every poll of a full edge. It cost a second `recv`, a copy of the split frame, and a `sendmsg` between
  two splices. Large blocks cost up to 32 MiB. They first began after 16 small blocks, which took a node with 80 Mbit/s of input
  from 81 to 107 MiB. I raised that to 64 after the measurements below.
- **I expected 6% from the longer tick,** because `small` makes the same system calls and costs 60% of `edge`. Most of that cost
  turned out to be per frame.
- **Acknowledgements** are 10% of the node's time and 2.5% of nginx's, presumably because the kernel acknowledges nginx's single
  frames on arrival, on the sender's CPU. Doing the same would pass the target without saving the machine anything, so I again left it.
- **The tick ignored the writes to viewers,** which follow the poll. `viewers` had a p99 of 10.1 to 10.7 ms on a loaded machine. The
  tick now counts all CPU time since the previous poll; I have no comparison on one host.
- **The benchmark had two bugs.** Its frontend did not acknowledge the hello, so the node reconnected every 5 s. And it released
  its ports before the node bound them, which failed 1 of 90 starts. That probably explains two start timeouts on the quiet host,
  after which some profiles had only two runs.

Together, alternately with the previous code, in Gbit/s per core:

| host | runs | before, median (range) | after | nginx |
| --- | --- | --- | --- | --- |
| loaded by other tests | 10 | 11.9 (10.9-14.7) | 12.8 (11.9-14.6); ahead in 9 pairs | |
| quiet; before `writev` and the tick's change | 6 | 15.3 (12.7-16.6) | 15.4 (11.0-16.5) | 8.0 |
| busy | 6 | 10.8 (10.0-14.4) | 12.3 (10.0-19.6) | 6.9 |

On the loaded machine `small` went from 13.0 to 12.3 µs, and `light` from 135 to 141, which is within the noise. In a slow run, kernel
and interpreter are slower alike, and the C relay also ranged from 14.4 to 26.7. Debian's optimized interpreter gave 12.8 (12.0-15.7)
in the quiet series, and was faster than the default in two runs on the loaded machine; I found no reason for either.

The nodes of a local cluster gained nothing that I could measure. On curlew-24, 56% of their time is in the interpreter and 11% in
`epoll_pwait`, and no Python function without a system call has over 5% of the samples.

## Scheduling delay

The planner's first guess, 6 ms + 0.3 per Gbit/s + 0.015 per child, was below the worst measured p99 for 10 channels with 64
children (8 against 9.4 ms) and for 750 channels with one child (7 against 8.6). I fitted 8 ms + 0.35 per Gbit/s to four fan-outs
and the edge profile, and then measured eight fan-outs, six of them new. All were below the prediction, except that 25.6 Gbit/s overloaded the
core in two runs of three. One of the fitting runs, the first on a new VM, had 249 ms while the host backed its memory; no model of
the relay covers that.

After the third pass, all 13 profiles were at least 0.9 ms below the prediction on a quiet host. On a host whose other tenants took CPU
time, 3 of 12 runs exceeded it, by 0.7 to 2 ms. The model assumes a CPU of its own, so I left it.

## An overloaded warm-up

I sampled all 304 nodes of curlew-300 during two warm-ups that overloaded 22 shared cores. The tick reached 25 ms within 4 s, so a faster
growth would not have helped. But 80 to 90% of the polls awaited an answer, which selects the short tick. The run queue still held a node
to 37 to 60 polls a second, so keeping the long tick would remove at most a third of them, and delay every join; I left it.

The profile was flat but for one function. Each frame and each 25 ms timer of a channel with a waiting viewer scanned the replay buffer
frame by frame, which grew to 10% of the nodes' time as more viewers waited. The buffer now skips its consecutive frames in one step.
