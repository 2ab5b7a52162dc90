# G6: the workers of `compare` outlived it

**Found by** an independent tester (a model), on real processes.

**Symptom.** Four workers ran for minutes after `compare` was killed. With SIGTERM, five processes remained after 30 s.

**Cause.** A worker of a `ProcessPoolExecutor` does not notice the end of its parent.

**Fix.** Each worker sets the parent death signal.

**Cost.** None. Unchanged: with `--steering` and 10^9 viewers in one row, each of those workers had 16 GB.

**Test.** tests/simulation/test_compare_workers.py.
