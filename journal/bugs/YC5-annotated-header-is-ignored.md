# YC5: an optional column with a note in its header was ignored

- **Found by** an independent tester (a model).
- **Symptom.** With `Address (host:port)` or `Backup origin (optional)`, `init` exited 0 with loopback addresses and no backup origin.
- **Cause.** The check for near misses covered only columns that have a unit.
- **Fix.** A header that is a missing column's name plus brackets is refused. Accepting it would read a column such as `Priority (old)` as the real one.
- **Cost.** A file with a column of its own such as `Priority (old)` must rename it.
- **Test.** `test_optional_column_with_a_note_in_brackets_is_refused`.
