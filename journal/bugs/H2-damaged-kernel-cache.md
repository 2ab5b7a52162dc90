# H2: a damaged kernel cache restarted the workers without end

**Finder.** An independent tester (a model).

**Symptom.** With one empty numba index file, every planning worker exited with EOFError.

**Cause.** numba syncs no cache file, and handles no error of a load or a save. It also writes the index before the data, so after
a failed write the new index named the previous version's machine code.

**Fix.** An unreadable index is empty. A data file holds a checksum, its source stamp and its key, and any mismatch is a miss. A
failed write is ignored, and so is the lack of a writable directory.

**Cost.** One SHA-256 of each kernel at a start.

**Test.** `tests/planning/test_kernel_cache.py`.
