# H14: `init` died of SIGABRT after rejecting a file (open)

**Finder.** An independent tester (a model).

**Symptom.** 2 of 289 runs printed "terminate called without an active exception".

**Cause.** Probably a thread of pyarrow's CSV reader releases a Python object while the interpreter exits.

**Fix.** None. 340 runs of a reduced program, with and without the reader's threads, on small and large files, did not reproduce
it.

**Test.** `tests/cli/test_exit_after_bad_input.py`, expected to fail now and then.
