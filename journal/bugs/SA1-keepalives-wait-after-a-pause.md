# SA1: a short pause of an origin ended the streams of silent channels

**Found by** an independent tester (a model), in the fix of [LM1](LM1-unread-publishers.md). After a pause of 0.8 s, 21 to 24 of 30 streams got `end` with `unreachable`,
about 0.7 s after the origin had resumed. Their channels had a frame every 2 s, or a publisher that stalled early in the pause.

**Cause.** After a frame that was left unread, idle keepalives waited for up to 1 s, because older frames might follow. That added to the pause, although the socket was empty.

**Fix.** If a stall of the origin explains the wait, keepalives wait longer only while the publisher may hold a backlog behind a full window. The tester's script then ended none.

**Cost.** None. [XA3](XA3-full-window-withholds-keepalives.md) is the remainder.

**Test.** `test_keepalives_follow_a_pause_in_which_the_publisher_became_silent` in `tests/node/core/test_unread_frames.py`.
