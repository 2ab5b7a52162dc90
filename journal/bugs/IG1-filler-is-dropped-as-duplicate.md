# IG1: plain UDP discards good datagrams (also IG15)

Found by an independent tester (a model).

**Symptom.** Constant-rate H.264 lost 44% of its video packets if its tables' counters stayed 0, and 1,560 packets after three swaps. One
wrong sync byte turned off the repair for the session.

**Cause.** Any datagram that did not continue the counters was discarded if it resembled a recent one. Filler does, and each discard opened
the next gap. `is_unaligned` was never cleared.

**Fix.** Datagrams are reordered or discarded only by [proof](../datagram-ingest.md#repair-of-plain-udp-only-by-proof). Alignment is judged
for each datagram.

**Cost.** 0.2 µs for each datagram. All PIDs wait behind a gap. That entry lists the cases that are no longer guessed.

**Test.** `tests/node/ingest/listeners/test_datagram_order.py`
