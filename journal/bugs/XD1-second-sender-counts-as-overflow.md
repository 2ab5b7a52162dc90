# XD1: a second sender's datagrams count as an overflow

Found by an independent tester (a model), in the fix of [U25](U25-buffer-overflow-is-silent.md).

**Symptom.** With a second sender and a buffer that was 70% full, the input had `overflow_datagrams` and `source_errors`, although nothing was lost.

**Cause.** The buffer was measured after a read, which may free a large part of it. So half full had to count as full.

**Fix.** It is measured before each read, and is full if less than 64 KiB is free. An empty one is not read.

**Cost.** One more system call for each read that finds datagrams. Reading an empty socket too doubled its poll, from 0.33 to 0.64 µs. Without that read, it takes 0.27 to 0.28 µs,
and took 0.23 to 0.28 before U25's fix, in three alternating runs of 200 sockets. The kernel still has one counter, so within those 64 KiB another sender's datagrams count as an overflow.

**Test.** `test_second_sender_is_no_overflow_while_the_buffer_has_free_space` in `tests/node/ingest/listeners/test_udp.py`
