# The CPU time of ingest

`python -m benchmarks.ingest`: one origin, 190 channels of 4 Mbit/s at 25 frames a second, no forwarding, on a busy
shared machine. Microseconds per picture, median (worst) of three alternating runs:

| publishers are read | records | MPEG-TS |
| --- | ---: | ---: |
| as each picture arrives | 124 (126) | 183 (189) |
| once per tick | 95 (97) | 151 (151) |

A busy origin sleeps until its next poll, reads every publisher, and then polls. The frames would have waited for that
poll anyway. An edge cannot do this, because its viewers' requests would wait too.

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

## Results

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
benchmark does not retry. A node above 75% of its CPU time refuses joins, and all 189 viewers join at once, but I did not confirm that cause.

A picture still takes 3,900 bytecodes in 116 calls, and no function has over 7% of them. The kernel and libc take a fifth of the time, so the roofline is about 20 µs.
Reaching 65 needs a steady path like the [feeds'](viewer-hot-path.md): rows in which the segmenter, the input and the origin state which pictures need no
decision. The alternative is to move HTTP and the segmenter to processes of their own.
