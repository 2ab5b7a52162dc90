# OF3: an unpaired quotation mark drops rows

Found by an independent tester (a model).

**Symptom.** A note that began with a quotation mark swallowed all later rows, and `apply` removed their channels with status 0. Two ditto
marks swallowed the rows between them.

**Cause.** pyarrow accepts the end of the file inside a quoted value, and two ditto marks are valid CSV.

**Fix.** If any value has a line break, the `csv` module reads the file again. It refuses an open quotation mark at the end, and a row of
which two lines each have a whole row's fields. Refusing every line break was rejected, because spreadsheets write notes of several lines.
So was the strict mode of `csv`, which refuses `"a" , b`.

**Cost.** A note of several lines is refused if a second line has as many separators as the header. 3 million quoted rows took 0.9 to 1.6 s,
against 0.6 to 1.5 s, on a busy machine.

**Test.** `tests/model/test_whole_files.py`
