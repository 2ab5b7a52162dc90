# LM4: large keyframes ended the viewers of an idle edge (fixed)

**Found by:** an independent tester (a model).

**Symptom:** 400 HTTPS viewers of a channel with keyframes of 1.8 MB were admitted, 345 of them on one worker that was 19% busy. 106 streams ended, also those of another channel,
whose frames took up to 584 ms.

**Cause:** Placement and admission knew only mean rates. Writing one keyframe to 345 viewers took 355 ms, which the edge took for a lack of CPU time.

**Fix:** Each worker has a *burst*: for each channel its viewers times its keyframe size, and over the channels the root of the sum of squares. Its duration follows from the measured cost of a viewer.

| burst | effect |
| --- | --- |
| over 60 ms | New connections go to another worker. A connection has no channel yet, so it counts with the largest declared keyframe. |
| over 200 ms | A channel with over a quarter of the burst is refused. It can displace such channels of a lower priority. If output is late, only such channels and lower priorities end. |

The same case now has 129 to 131 viewers on each of three workers and no end, and frames take up to 278 ms. 150 viewers of keyframes of 4 MB all stay, at up to 255 ms.
With `--viewer-workers 1`, 173 of the 400 are admitted and stay, at up to 270 ms; the rest of the bound is left to a longer path. Each is one run.

| option | decision |
| --- | --- |
| The sum over all channels. | Rejected: 60 channels with independent keyframes would lose capacity that they never use at once. |
| The descriptor's burst for a variable stream. | Rejected: it is a peak, and at first a guess of 0.8 s of the stream, which would halve a worker's viewers of one channel. Half of it counts. |
| A regression of each report's time on its bytes. | Not built: bytes count when they are queued, and their time when the socket takes them. |

**Cost:** A few integer operations for each join. A burst of connections starts workers earlier if any channel declares large keyframes. The limit precedes that of the CPU
for a single channel of 4 Mbit/s whose keyframes exceed about 210 kB. Channels with aligned keyframes are underestimated by the root of their number.

**Test:** `tests/node/output/test_large_keyframes.py`
