# H4: a stalled reader of standard error hung the origin

**Finder.** An independent tester (a model).

**Symptom.** Once the pipe was full, every stream of the origin ended.

**Cause.** The event loop called `os.write`.

**Fix.** A thread writes the records, from a queue of 4,096; further ones are dropped. A caller still waits for its record, so
that the last one before a crash is written, but for at most 0.1 s at once and 1% of the time. `O_NONBLOCK` was rejected: it
affects every process that shares the pipe, and does nothing for a blocked disk.

**Cost.** One thread in each process, and two thread switches for each record.

**Test.** `tests/runtime/test_logs.py`.
