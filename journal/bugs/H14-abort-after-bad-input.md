# H14: `init` died of SIGABRT after rejecting a file

**Finder.** An independent tester (a model).

**Symptom.** 2 of 289 runs printed "terminate called without an active exception".

**Cause.** After a *successful* threaded read, a thread of pyarrow can hold the last reference to the Python buffer and to the row handler: in 23
of 2,000 reads on four CPUs, and 1,590 on one. It waits for the interpreter's lock, and an exiting interpreter ends it inside a destructor.
A first attempt, 340 plain runs of a reduced program, did not reproduce that. Keeping the lock until the exit does, in 2 of 5 runs.

**Fix.** The reader runs without its thread pool, on a buffer that pyarrow owns.

**Cost.** A CSV file is parsed on one core.

**Test.** `test_no_thread_of_the_reader_aborts_the_exit` in tests/cli/test_exit_after_bad_input.py.
