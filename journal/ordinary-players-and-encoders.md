# Ordinary players and encoders

Reproducers with ffplay, GStreamer, HAProxy and broadcast streams failed on 5a5796e, which had been tested mostly with ffmpeg's own output.
Options without figures were rejected on paper.

## Buffering players

ffplay probes 5 s, and reads nothing while it plays them. It then stays that far behind, and the edge ended it after 3 s.

| option | result |
| --- | --- |
| Document `-infbuf` | Other players buffer too. |
| A larger kernel send buffer | The memory is per viewer, and a congested network is noticed later. |
| 15 s for every viewer | It hides a slow network, and changes the frames API's promise. |
| 15 s for `stream.ts` once its receive window has closed | Chosen. 0 of 12 players stopped in 25 s. |

The streams of a channel share their chunks, but 400 channels of 5 Mbit/s could take 3 GB more. So each worker has a budget of 256 MiB.
The same flag takes the wait for the window out of the delay histogram: three buffering players beside 30 viewers gave 0.0% above 0.4 s.
Omitting their frames instead would hide a late overlay at an edge with only such players.

## MPEG-TS

| problem | chosen | rejected |
| --- | --- | --- |
| Padding kept a publisher active. | Such frames are carried, but are no sign of life. Viewers got 582 of 600 pictures after the failure. | Discarding them breaks a constant rate. Counting only picture starts takes a slowly sent keyframe for silence. |
| Parameter sets came only once. | Insert them after the access unit delimiter, and renumber that PID. 152 of 152 pictures decoded. | An error excludes many cameras. Inserting exactly 16 packets avoids renumbering, but costs 3 kB per keyframe. |
| AV1 and SCTE-35 were treated like audio. | The kind comes from stream_type, descriptors and stream_id. | Descriptors alone: ffmpeg 5.1 writes AV1 and VP9 as private data. |
| Radio had 2.7 times its rate. | A keyframe after the source's tables, or once a second. The ratio is 1.00, and below 1.05 without such tables. | Joining PES packets adds delay. |
| Two encoders' tables both had version 0. | The origin renumbers on a conflict, and a backup origin adds 16. | A content hash changes every stream, and collides once in 32. Ending the response breaks the takeover's promise. |
| GStreamer's sink sends one request per buffer. | Consecutive ranges are one body. | An error, which RFC 9110 permits, leaves the sink unusable. |

A restarted origin, or one that `apply` newly names, does not know the former tables and can repeat a version number.

The real sink of GStreamer 1.22 showed two things that its imitation had not. Its first request has no range but holds the tables, so the segmenter is kept.
Without `mpegtsmux alignment=7` it sent 76 of 80 pictures, and no keyframe. At a padded 6 Mbit/s its requests took 37% of the origin's core, against 3% through `curl -T -`.

Segmenting a picture now takes 39 to 41 µs instead of 27, 28 and 42 at 0.5 Mbit/s, and 52 to 53 µs instead of 39 to 42 at 6 Mbit/s (three alternating runs).
That is 0.03% of a core per channel, only at the origin.

## Metering by timestamps

The meter forgot a stall after 10 s, because a longer memory would hide a rising frame rate. Timestamps show that rise directly, so the memory
can be unlimited: stalls of up to 60 s, and backlogs at 1.2 to 4 times real time, keep the descriptor. A constant-rate multiplex uses its PCR, because the DTS
differs from the sending time by the decoder's buffer. The PCR corrects arrival times only after a stall. Otherwise it would hide a multiplexer's bursts,
which need a reservation. Records have no timestamps, and keep the 10 s.

## The gateway

H.264 at 2.7 Mbit/s with SCTE-35 cues and an idle subtitle PID, for 10 s, from the source to an HTTP server on loopback:

| ffmpeg 5.1 | bytes | median; longest delay |
| --- | --- | --- |
| `-f mpegts`, UDP | none: it exits at a cue PID without a CUEI descriptor. An earlier test lost all cues, and 1.6 s. | |
| `-f data`, UDP | identical, also with ffmpeg 9.0 | 2; 25 ms |
| `-f data`, SRT with its default latency of 120 ms | identical | 124; 163 ms |

`-raw_packet_size` and `-flush_packets` gained nothing.
