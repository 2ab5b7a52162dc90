# XC1: rows above the header of a CSV file are dropped

- **Found by** an independent tester (a model).
- **Symptom.** After a sort of `channels.csv` that included its header, `apply` exited 0, removed the channels that sort first, and ended their viewers.
- **Cause.** Any line above the header counted as a title.
- **Fix.** A line that has fields for all required columns, and values in most of them, is refused with its number.
- **Cost.** A second heading row that fills most columns is refused too.
- **Test.** `test_row_above_the_header_is_refused_with_its_line`.
