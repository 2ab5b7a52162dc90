# DD5: the unread stream of a move was ended, and its consumer got a gap

- **Found by** an independent tester (a model), on real processes, in the fix of [CF4](CF4-move-gives-lagging-consumer-a-gap.md).
- **Symptom.** A consumer of `follow_channel` that played a 3 Mbit/s channel about 5 s behind lost its whole lag after a drain, in 15 of 16 moves.
- **Cause.** The client left the new stream unread while the old one covered its gap. The new edge ended it with `slow_viewer`, and the client still switched to it.
- **Fix.** The client reads the new stream into memory at once. After the switch, that buffer is limited to its size at the switch, which is the consumer's lag.
  A new stream that has ended or failed before the switch is discarded, and the old one continues.
- **Rejected.** A larger `read_bufsize` in aiohttp needs no task, but aiohttp discards buffered data when the connection breaks.
- **Cost.** Memory for the consumer's lag after a move, at most 64 MiB per stream.
- **Tests.** `test_next_stream_is_read_while_the_present_one_covers_its_gap` and `test_stream_continues_if_the_next_one_ends_before_the_switch` in `tests/test_client_resumption.py`.
