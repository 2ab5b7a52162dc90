# F9: publishers that start together lose their first keyframes

Found by an independent tester (a model). Sixteen conforming publishers gave gaps in 3 of 4 runs.

**Cause.** A link dropped every long backlog, as if a fault had caused it.

**Fix.** It keeps a backlog whose origin times show that the frames left their origins as a burst. The backlog alone did not show that behind
a queue upstream, so the floor's measurement of the replay buffers counts too. If such a backlog stays 0.4 s above the planned queue after 1.7 s,
the least watched streams get `end`. At 0.2 s, streams ended whose backlog would have drained; removing all of it ended every stream.

**Cost.** The frames are late instead. For 2.5 s after such a burst, a fault's backlog is not dropped either.

**Test.** `tests/node/forwarding/test_publisher_bursts.py`.
