# U5, PV1: a new origin repeats HLS numbers or table versions (mostly fixed)

Found by a review of the project's code and records.

**Symptom.** With a successor whose clock was 10 s behind, one segment number had two contents, after a failover and after a switchover (U5).
After `apply` of another `origin`, a connected viewer got two different PMTs with the version 0 (PV1).

**Cause.** Each origin process knew only its own numbers.

**Fix.** An origin with an MPEG-TS publisher tells the channel's other origins its latest segment number, and the version and CRC of its latest tables, within 0.25 s of each change.
A successor starts at its wall clock, or else four above that number and two more for each second since, which also covers a predecessor that a partition keeps running.
A new table avoids the versions that another origin has given to other content. An equal table keeps its bytes. No change of origin waits for a message.

| other option | why not |
| --- | --- |
| An epoch or a count of changes in the segment number | The numbers must stay below 2^31. A count in the assignment would not cover a slow clock. |
| One logical clock for each origin | Each channel's start would advance it by the margin, and a restart of both origins would then set it back by minutes. |
| A version from a hash of the table, or from the origin's index | It changes the bytes of streams that need no change, and still collides. |
| Send the first table twice, with two versions | It needs no message. But every receiver would reload its program, also if the tables are equal. |
| The same at the edge, only if the versions collide | A switchover's frames pass the edge's shared output without any code that reads them. |
| Renumber a table when a collision is reported | Both origins would move to the same next version, repeatedly. |

These were compared on paper.

**Remains.** The numbers can still repeat if no report has arrived: after the restart of a channel's only origin, if the origins cannot reach each other,
or within 0.25 s of the predecessor's start or of the `apply`.

**Cost.** One management connection in each direction between such origins, with about 50 bytes for each channel and segment.
An origin whose clock is ahead raises its successors' numbers too, until both have stopped at once.

**Tests.** `tests/virtual_time/test_used_numbers.py`. The cases without a report are expected failures in `tests/node/output/hls/test_segments.py` and `tests/node/ingest/test_encoders.py`.
