# S11: a replica with a damaged database header never recovered

**Found by** an independent tester (a model), who inverted one bit of byte 18. The replica logged `epoch_log_unavailable` forever.

**Cause.** SQLite opens a file with an unknown write version as read-only, with the same error as for a read-only disk.

**Fix.** The storage checks that byte, and treats the file as damaged. A read-only disk is still retried, because its log is intact.

**Cost.** None.

**Test.** `test_flipped_bit_in_the_file_header_is_damage_or_leaves_the_log_writable` in tests/consensus/test_storage.py.
