# The CPU time of ingest

`python -m benchmarks.ingest`: one origin, 190 channels of 4 Mbit/s at 25 frames a second, no forwarding, on a busy
shared machine. Microseconds per picture, median (worst) of three alternating runs:

| publishers are read | records | MPEG-TS |
| --- | ---: | ---: |
| as each picture arrives | 124 (126) | 183 (189) |
| once per tick | 95 (97) | 151 (151) |

A busy origin slept until its next poll, read every publisher, and then polled. That caused
[LM1](bugs/LM1-unread-publishers.md), and [reads in the poll](#reads-in-the-poll) have replaced it.

Closing MPEG-TS segments from a timer, instead of a timeout around each read, went from at least 210 (a full core) to 186
in single runs.

The rest has no single cause. `perf` shows about 60% in the interpreter, 10% in `malloc`, 6% in copies and 7 to 14% in
the kernel.

## Callbacks, a compiled scan and the arena

Curlew's busiest origin has 7,545 pictures a second, and needed about 1.5 cores. I expected the scan of the packets to be most of that. But records took
114 µs where MPEG-TS took 193, and no line had over 10% of the profile. A picture passed through about 100 functions and was copied seven times.

| change | measure | before | after |
| --- | --- | ---: | ---: |
| Keep a segment as slices, skip repeated table packets, and search once for parameter sets | the segmenter, µs per picture | 60 to 83 | 32 to 41 |
| Find the packets that need a decision with a kernel. The regular expression took 11.7 µs. | the same | 50 to 62 | 10 to 15 |
| Compile the stream meter | µs per picture | 3.3 to 4.3 | 0.6 to 0.8 |
| Push chunks from a callback, and share one timer for all segments | not measured alone | | |
| Keep frames in the receive arena, so that the heap's free memory stays in the cache | share of libc in the profile (single runs of different loads) | 17% | 8% |

The old and the new segmenter gave identical segments for 1,500 random streams: nine ffmpeg encodings, joined, cut, mutated and split at random, with random
timeouts. That comparison found one difference, in the PCR of a segment that overflows. The two meters gave the same descriptors for 400 random streams.

`mpegts_scanner.find_next_event` visits every packet header once and keeps no state. Counters for continuity and PCR errors belong in its loop. A
transport other than HTTP only has to call `BodyParser.receive_chunk`.

Threads would not take ingest off the forwarding loop, because three quarters of the remaining time are in the interpreter.

## Results of those changes

The targets of 65 µs per picture and 0.6 core for the busiest origin were **missed**. The host's load average was 20 to 190, and the same code took 115 to 166 µs.

| `python -m benchmarks.ingest --format stream.ts`, µs per picture | runs |
| --- | --- |
| `unwatched`, 5a5796e | 177, 182, 171 |
| `unwatched`, alternating with those; it also numbers HLS parts | 159, 149, 115 |
| `unwatched`, earlier and alternating: with the callbacks; with the kernels; with the arena | 147; 112; 114 |
| the same: kernels; arena; fewer calls for each read | 166, 115; 135, 132; 127, 130 |
| `busiest`, with forwarding and every byte verified | 102 (0.77 core), 112 (0.85 core) |

So the whole origin does not confirm a gain from the arena or from the last change. The release is nearly saturated in `unwatched`, where reads grow and timers
do not fire, so its figures probably understate its cost. It cannot carry `busiest`.

Eight further runs of `busiest`, among them the only ones with TLS and with records, failed. The one whose error I read got a 503 for a viewer's request, which the
benchmark does not retry. A node above 75% of its CPU time refuses joins, and all 189 viewers join at once, which later runs confirmed. The benchmark now retries.

A picture still takes 3,900 bytecodes in 116 calls, and no function has over 7% of them. The kernel and libc take a fifth of the time, so the roofline is about 20 µs.
Reaching 65 needs a steady path like the [feeds'](viewer-hot-path.md): rows in which the segmenter, the input and the origin state which pictures need no
decision. The alternative is to move HTTP and the segmenter to processes of their own.

## Steady paths in each layer

The profile was still flat. Its largest parts were HTTP (14%), the segmenter (12%), the input with its meter (12%) and the origin (15%).

| change | idea | its own gain |
| --- | --- | --- |
| `ChunkDecoder` | Between two chunks aiohttp's parser has no state that matters, so it need not see whole data chunks. Without TLS, a large read also skips the CPU budget. | HTTP fell from about 14% of the profile to 8% |
| `scan_steady_chunk` | One call checks the packets, counts their errors, and accepts repeated tables, audio and one plain picture. | the segmenter stayed near 12% of a smaller total, although it now also counts errors |
| the origin's frames through `route_frames`, one call each | fewer objects of each channel | **none**: 18% before and after |
| the same, one call for each timer | | not measured alone |
| the arena reuses blocks that the HLS history holds | They had outlasted its idle timeout, so every picture took new pages. | not measured alone |
| one decision for each PID before the first keyframe | That filter took 13% of the profile while 189 publishers started. | not measured afterwards |

I ran copies without each of the first three changes, five clusters at once. Seven of those nine runs failed with a gap, an ended stream or a frame that the verifier did not find, and so did two of three with all changes.
The two that finished took 84 µs without the decoder and 89 without the scan, against 71 for the one with everything. I did not find the cause of those failures.
Each origin faults in about 1 GB of new memory while its viewers join. Runs beside only the two viewer benchmarks all passed.

| `busiest`, three alternating runs on an otherwise idle machine | µs per picture | cores |
| --- | --- | --- |
| before; the first run ended a stream, and the other two were late | 115, 111 | 0.87, 0.84 |
| after; target 65, **missed** | 74, 86, 89 | 0.56, 0.65, 0.68 |
| after, with TLS, among the five clusters; the third run was late | 105, 106, 118 | 0.80, 0.80, 0.89 |

| tried or considered | result |
| --- | --- |
| parse all reads of a tick after the last one | 104 and 113 µs against 126 and 99, in pairs with swapped CPUs: no difference |
| huge pages for the interpreter's heap | 92 and 116 against 89 and 97 |
| close a segment at the stuffing that ends a PES packet | Not built. It would save the timer and 10 ms, but on an idle origin most audio would become frames of its own, which every node pays for. |
| a thread or a process for ingest | Not built. About two thirds of the time is still in the interpreter, so a thread gains nothing, and a process needs the input's state. **Ingest remains on the forwarding loop.** |

I expected cache misses to dominate, and so expected warm code to be nearly free. On this machine the time follows the number of bytecodes instead. The kernel and libc take a quarter of
the time, so the roofline is still about 20 µs. The remaining steps remove whole layers of calls: reading the publishers' sockets in one compiled call (about 12% of the profile, but only
without TLS), and one kernel for the input, the meter and the numbering of a picture that begins no part (about 10%).

## Reads in the poll

After authentication, a publisher's socket leaves the event loop for an epoll instance that the node's poller watches. Each poll reads up to 2 MiB of each socket, for up to 10 ms,
and publishes the frames as one batch. With TLS, the reader decrypts from the session directly, so whole chunks bypass both the event loop's TLS protocol and aiohttp.

| three alternating runs on a shared host, µs per picture | before | after |
| --- | --- | --- |
| `busiest`, MPEG-TS | 72, 66, 73 | 71, 70, 80 |
| `busiest`, MPEG-TS, TLS | 92, 114, 114 | 113, 102, 104 |
| `dense`: 30,000 records a second | a full core; two runs published only 94 and 95% | 30, 30, 28; once 23 |
| `busiest`, records, TLS; single runs that did not alternate | 90 | 63 |

**MPEG-TS gained nothing beyond the noise**, and 30,000 pictures a second still exceed a core. I first believed in 121 against 96 µs, from two single runs 30 minutes apart.
Its segments were already published in batches, and a read from Python costs what the other changes saved.

| change | its own gain |
| --- | --- |
| the reader, the batch and the direct decryption | LM1's origin took 53% of a core, and carried the wide channel |
| a channel's second frame stays in the batch, a batch checks the time once a millisecond, and a connection remembers that it may bypass the parser | 53 to 38% there, and 48 to 26% in LM5's script; single runs |
| listeners publish in batches | not measured |
| the segments of one poll close in one timer call; it came after the table's runs | one call instead of one for each millisecond of reads; its CPU time was not measured |

**The limit.** With TLS and MPEG-TS, `perf` shows 69% in the interpreter, 8% in the kernel, 6% in OpenSSL, 5% in copying and clearing memory, and 3% in compiled code. So the limit is about 21 µs.
A plain picture takes about 2,100 bytecodes in 50 functions, none above 150.

| considered, and not built | why |
| --- | --- |
| Inline the remaining layers | About 350 bytecodes, for a second copy of their conditions. |
| One kernel from the read to the arena | It needs about 25 fields of six classes in shared rows. A fifth of the pictures have a stamp, a keyframe or an audio header, so I estimate 47 µs for MPEG-TS, and 27 for records. This is the next step. |
| The links' compiled TLS records | Python's `ssl` exports its keys only to a file, and foreign clients may pad records or request key updates. It would save about 5 µs. |
| Ingest in processes of its own | It moves half of the time, but removes none, and a TLS session cannot move after its handshake. |
