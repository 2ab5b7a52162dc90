# B7: a relay's kill ends streams on long paths

**Finder.** An independent tester (a model), on real processes.

**Symptom.** In a chain with trunks of 100 to 180 ms and a bound of 1,000 ms, kills of single relays ended 8 and 9 streams in two runs.
Trunks of 10 to 18 ms ended none.

**Cause.** The repair takes a round trip to the first healthy copy, and the rate for its replay an epoch. The 1.7 s count from the origin's send,
and `ChannelFeed._write_output` takes a replayed frame for progress only below `MAX_PATH_DELAY_S`, whatever the channel's bound.

**Fix.** Not attempted.

**Also seen.** In the same chain, a frontend 484 ms from the leader never got an epoch, also at 679ea37. Its handshake probably exceeds `PLANNER_CONNECT_TIMEOUT_S`.

**Test.** `tests/node/forwarding/test_long_path_changes.py`, expected to fail.
