# OF12: numbers and headers are misread

Found by an independent tester (a model).

**Symptom.** `2 500` with a no-break space became the sizes 2 and 500. With semicolons, `1000,2500` became 1000.25 and `-1.000` became -1.
The column `Committed (Mbit/s)` was ignored.

**Cause.** `str.split` splits at every Unicode space, the pattern of ambiguous numbers had no sign, and `Mbit/s` did not normalize to
`mbps`.

**Fix.** Lists split only at ASCII spaces, and refuse a comma that could separate two sizes. Spellings of a unit are equivalent. A header
that names an absent optional column with another unit or none is refused. 137 variants of `trunks.csv` and `channels.csv` then gave no
misread. Names in another Unicode normal form remain different names, with an error.

**Cost.** A size such as `10,25` must be written `10.25`. A user's own column called `committed` or `duration` must be renamed.

**Test.** `tests/model/test_whole_files.py`
