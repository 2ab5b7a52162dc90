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
the kernel. Reading bodies without aiohttp's stream, into the receive arena, would be the next step; it was not tried.
