# SA2: a publisher's next request overtook its complete body

**Found by** an independent tester (a model), in the fix of [LM1](LM1-unread-publishers.md). A playout sent each clip on a new connection, without waiting for the answer. Up to 33 of 40 clips got 409 `replaced` and lost their last frame.

**Cause.** A body is read in the next poll, but a new request at once. I had foreseen that only for a closed TCP connection, and not for a last chunk or a close_notify.

**Fix.** A request for a channel that has an HTTP publisher first reads that one's socket, and gives its handler up to eight iterations of the event loop.

**Test.** `test_next_request_does_not_replace_a_complete_body_that_awaits_a_poll` in `tests/node/ingest/test_body_poller.py`.
