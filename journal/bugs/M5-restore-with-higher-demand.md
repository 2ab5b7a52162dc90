# M5: a backup from a time with fewer viewers made running streams lose frames

**Found by** an independent tester (a model): 5 of 6 streams got 8 to 14 gap markers.

**Cause.** Nodes adopted the backup's reservations about 3 s before the planning worker had started.

**Fix.** Part of [S1's](S1-restore-swaps-channels.md): a node with a lost epoch keeps it until the engine has planned with the nodes' reports.

**Cost.** For those seconds, links carry the lost epoch's reservations, while the bill has the backup's.

**Test.** `test_viewers_that_joined_after_the_backup_lose_no_frame` in tests/end_to_end/test_restores.py.
