# Q4: one moderately outsized keyframe tripled a reservation

Found by an independent tester (a model). Release 679ea37 has it too. One keyframe of 150 or 250 KB in a periodic stream of 2 Mbit/s raised its
requirement to 7.5 Mbit/s, and ended its viewer behind a trunk of 2.1 or 2.4 Mbit/s.

**Cause.** `model/meter.py` ignored one picture only above 2 s of the mean rate. A smaller one exceeded the declaration, which made the stream variable.

**Fix.** While a stream is periodic, one picture in 30 s that is above its declared size by 30 ms of the rate counts with the declared size.
It is clipped and not ignored, and the backlog is kept, so a stream that really grows is detected by its next pictures.

**Cost.** A stream of which only the keyframes grow gets its descriptor with the second. Real video gets its first one up to two pictures later.

**Test.** `tests/node/ingest/test_outsized_frame.py`.
