# Latency and failover in hls.js

## Problem

hls.js played 1.9 s behind, against MediaMTX's 1.0 s. After an edge's crash the picture skipped up to 0.8 s in half of the runs.

The two latencies had come from each server's own dates. The benchmark now draws each picture's number as bars, and reads them in the browser. MediaMTX
gets the same edge's stream. With ffmpeg's default audio packets it then played 2.9 to 4.7 s behind, because hls.js failed on its parts. That comparison
was unfair, so the clip now has one audio frame in each packet.

## Latency

It is the hold-back, half a part, and the player's start. All runs were on 3 CPUs of a busy machine. Times are in seconds.

| version | runs | MediaMTX |
| --- | --- | --- |
| parts of 0.41, hold-back 1.23; from the dates | 1.91, 1.91 | 0.88, 1.07 |
| parts of 0.21, hold-back 0.63 | 0.99, 0.83, 1.14 | 0.89, 1.10, 0.87 |
| **hold-back 0.47 for scripts** | 1.01, 0.68, 0.86, 0.92, 0.97 | 0.89, 0.85, 0.85, 1.00, 1.07 |

Short parts double the requests: an edge served 2,841 long parts per CPU second against nginx's 2,087, and serves 3,157 short ones against 5,769, in one run each.
Radio keeps the long ones, because one audio packet of ffmpeg can exceed 0.21 s. Other players keep three parts of hold-back, which Apple requires.

## The skip

At a failover hls.js loads the current GOP again from its keyframe. Chromium plays the frames that it had, and then waits for the next keyframe. This is harmless only if the
buffer already reaches into the next GOP, so a lower latency makes it more frequent.

| option | result |
| --- | --- |
| a hold-back above one GOP | Over 2 s of latency. Not built. |
| omit `INDEPENDENT` at the second edge | hls.js selects the part at the end of its buffer, which lagging audio puts before the next one. Rejected from its source. |
| mark only the next part `INDEPENDENT` | It is false, and the next reload offers the keyframe again. Rejected from its source. |
| one DNS name for both edges | No switch at all, but it needs DNS records for each pair. Not built. |
| **list the parts that the player has as gaps, once** | hls.js keeps these flags, and its transmuxer continues, because a redundant variant has the same level index. |

The second edge learns the position from a rendition report, which hls.js repeats in its first request. An offset in the part index tells that request
from a blocking reload, so no edge keeps state, and no other client sees such gaps. It depends on hls.js's behaviour; another version would at worst load the GOP again.

Of 16 crashes since then, 13 had no skipped picture. The others had steps of 0.10, 0.13 and 0.27 s, whose cause was not found; at least two fell in runs during which the machine was overloaded.
The longest freeze was 0.68 s. A crash during the transfer of a part was not provoked.

## Cold start

A script's session waited for the newest whole segment of the history, which it needs only in the first 0.5 s of a segment. It now starts on the outline. The first
picture took 1.48, 0.81 and 1.58 s before, and 0.76, 0.88, 1.00, 1.15 and 0.89 s after.

## Other players

ffmpeg's HLS demuxer exposes each variant as a program, and never moves between them. Chromium's player took a second edge for a rendition; see [the serving entry](hls-serving.md).
It does switch renditions, from the lowest one upward.
