# IG21: null packets that fill datagrams multiply the reservation

Found by an independent tester (a model).

**Symptom.** A periodic stream of 3,669 kbit/s got an envelope of 12,991.

**Cause.** One null packet at a frame's end meant a constant rate, so keyframes counted as its variation.

**Fix.** Seven null packets still do. Fewer do only if they repeatedly end at positions that are no multiples of one datagram size.
The length alone would miss multiplexers that spread their null packets.
That alone left the envelope at 7,451: whole datagrams made equal pictures differ by 10%, which means a variable stream. The meter now spreads those null packets over 32 pictures.

**Cost.** Such a multiplex is recognized after some tens of pictures instead of the first.

**Test.** `tests/node/ingest/test_stream_meter.py`
