# IG14: a restart of an RTP sender counts as loss, or is discarded

Found by an independent tester (a model).

**Symptom.** After 2 s of silence, a jump by 20,000 counted as many lost datagrams, and a return by 500 discarded 148 of 250 pictures.

**Cause.** Neither rule considered the time.

**Fix.** An earlier number is a duplicate only within 0.5 s of the latest output. A jump is a loss only up to 3,000, or twice what the
stream's rate sends in the silence.

**Cost.** None.

**Test.** `tests/node/ingest/listeners/test_datagram_order.py`
