# `test_frames_of_every_size_cross_a_relay` failed on a busy host

Found by a run of the test suite, in which frames were still missing after 10 s. With eight copies on one CPU, 4 of 8 failed, and 1 of 8 on the code before the pacing changes.

**Cause.** The three nodes share the test's event loop. The test generated 13 MB of random payloads in it and published them without yielding, which paused all nodes
for 1.1 s, half of it for the payloads. After a pause of over `PARENT_TIMEOUT_S`, a node closes its links as stale. That is a fault, after which a gap is allowed.

**Fix.** The payloads are slices of bytes that are generated at import. The sizes, the single burst and the timeout are unchanged.
With four copies on each CPU, 64 of 64 runs pass. With eight, 2 of 64 still fail: the nodes themselves use up to 0.12 s of CPU time in one iteration of the loop,
and yielding after each large frame did not shorten that.
