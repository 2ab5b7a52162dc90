# OF16: a file of one long line is refused slowly

Found by an independent tester (a model).

**Symptom.** 40 MB in one line took 15 s and 1.3 GiB.

**Cause.** The header search normalized every cell of an unbounded line, for three delimiters.

**Fix.** The header search and the search for an error's line read at most 131,072 characters of a line. The same file takes 1 s.

**Cost.** A longer line is refused.

**Test.** `tests/model/test_whole_files.py`
