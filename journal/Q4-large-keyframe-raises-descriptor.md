# Q4: one moderately outsized keyframe triples a reservation (open)

Found by an independent tester (a model). Release 679ea37 has it too. One keyframe of 150 or 250 KB in a periodic stream of 2 Mbit/s raised its
requirement to 7.5 Mbit/s, and ended its viewer behind a trunk of 2.1 or 2.4 Mbit/s.

**Cause.** `model/meter.py` ignores one picture only above 2 s of the mean rate. A smaller one exceeds the declaration, which makes the stream variable.

**Not fixed.** Ignoring the first excess of any size would delay the descriptor of every stream that really grows, so it needs a new calibration.

**Test.** `tests/node/ingest/test_outsized_frame.py`, as an expected failure.
