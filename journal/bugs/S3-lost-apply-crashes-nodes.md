# S3: nodes exited when a recovery undid an `apply`

**Found by** an independent tester (a model): each node that carried the lost channel, or fed the lost edge, raised an IndexError.

**Cause.** The node's channels and links had indexes beyond the restored directory.

**Fix.** [S1's](S1-restore-swaps-channels.md): the node discards them first. Their viewers get `end`, and their publishers 404.

**Cost.** None of its own.

**Test.** `test_kept_channel_is_served_after_a_channel_and_a_relay_are_lost` in tests/node/forwarding/test_lost_epochs.py.
