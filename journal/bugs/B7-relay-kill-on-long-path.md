# B7: a relay's kill ends streams on long paths

**Finder.** An independent tester (a model), on real processes.

**Symptom.** In a chain with trunks of 100 to 180 ms and a bound of 1,000 ms, kills of single relays ended 8 and 9 streams in two runs.
Trunks of 10 to 18 ms ended none.

**Cause.** The repair takes a round trip to the first healthy copy: in a traced run, the grants reached the edges 1.31 to 1.73 s after the kills.
An edge did not know where its path had failed. It assumed the origin, and sent `end` 1.3 s after the last frame arrived.

**Fix.** The node that loses its parent notes when that parent last sent data, and each `PathNotice` carries the age of that time. On a path of over
400 ms, `end` is not due until 1.9 s after it. A second failure, a slowdown or a notice of an earlier release extends nothing. The case went from 8 ends to 0.

**Cost.** On such a path, a stream that has no backup ends up to 0.6 s later, which leaves a busy machine 0.1 s instead of 0.3 s.

**Remains.** A repair whose notice and round trip take about 1.9 s or more still ends the stream: with three hops of 270 ms, they take 7 × 0.27 = 1.89 s. Only a standby that already receives the channel would be faster.

**Test.** `test_crash_in_a_long_chain_ends_only_streams_without_a_path` in `tests/planning/test_long_paths.py`, and `tests/node/forwarding/test_long_path_changes.py`.
