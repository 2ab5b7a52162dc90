# FS1, FS2, FS3: one fault of a busy relay overloads all edges

- **Found by** an independent tester (a model), with 18 edges of 2,300 channels, and with all pairs on many machines.
- **Symptom.** A pause of 1 s ended over 33,000 streams at other edges, which did not recover. A crash ended 452.
- **Cause and fix.** See [the update queue](../update-queue.md).
- **Still open.** Repairs that exceed the standby's CPU time for 1.3 s end their streams, once. The run with all pairs was not repeated.
- **Cost.** A join or move is refused while repairs and joins have waited for 0.5 s. A heartbeat has one more byte. Garbage can stay for 2 s longer.
- **Tests.** The stored scenario `pause-of-busy-relay`, `test_update_queue.py`, and the expected failure in `test_delay_without_shortage.py`.
