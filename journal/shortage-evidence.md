# Only a bottleneck ends streams

## Problem

Shedding waited for evidence only if some existed, and then stored its own rate as a measured capacity for 10 minutes. So slow start, one retransmission and
a process's own lag ended streams and refused later joins on idle links.

## Rule

Only `BottleneckDetector` lowers a measured capacity. Shedding, and an `end` in place of a gap, require its evidence from the present queue. A repair at another parent
requires none, because it loses nothing. A node that is repeatedly stopped for over 0.4 s still ends the streams that lose frames, because one gap would follow another.

## What the detector lacked

Once shedding depended on it, its misses mattered.

| case | what happened | change |
| --- | --- | --- |
| A trunk at 6% passes ten packets a second. | No evidence, and 2.8 s queued. | A period of 1.2 s. |
| Slow start with a round trip of 200 ms, without pacing | False evidence: each half of 0.4 s had one burst, or part of one. | A period must span four of its longest pauses. |
| BBR behind a tail-drop queue ([RO3](bugs/RO3-lossy-bottleneck-is-not-shed.md)) | No evidence, because each retransmission pauses the bytes. | A period of 0.8 s, and a lag that outlasts the pauses need not exceed them. |

Without the rule for long stops, a site that ran for 0.4 s of each second gave 30 streams gap markers long after the fault's start, instead of ends.

## Real throttles

Failed seeds of `relaytree search`, before the third change:

| seeds | 9b0c0df9 | the parent of 8244b040 | 8244b040 |
| --- | ---: | ---: | ---: |
| `--only throttle`, 41000 to 41099 | 32 | 32 | 31 |
| all features, 42000 to 42099 | | 23 | 25 |

The two further seeds are a heal that took 2.35 s and one refused resume. They were not traced. Three throttle seeds have a late gap marker, as in the release, against one at the parent.
