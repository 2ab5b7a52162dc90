# XD5: streams ended just after their origin had resumed

- **Found by** an independent tester (a model). An origin paused for 1.3 s, and its publishers wrote every 0.3 s. In 5 of 12 cases the viewer got a gap marker, and 0.15 s later `end` with `unreachable`. Without batches, none did.
- **Cause.** The edge's deadline of 1.7 s counts from the last batch, so it follows the pause by as little as 0.1 s. The backlog is stale, and idle keepalives waited for 0.25 s after a stall.
  The children also subscribe again after such a pause, so the last frames of the backlog went to their closed links.
- **First attempt.** The wait ends 0.05 s after the backlog's last frame, unless the publisher holds more behind a full window. Alone, that still ended 5 of 12 streams.
- **Fix.** In addition, for 0.5 s after a stall of over 1 s, a channel without a frame gets a keepalive at each check. The tester's script then ended none.
- **Cost.** Up to ten more keepalives for each such channel and stall.
- **Remains.** A batch in the first 0.25 s can still be dated as part of the backlog, which gives a second gap marker within the 2 s.
- **Tests.** The last two of `tests/node/core/test_unread_frames.py`.
