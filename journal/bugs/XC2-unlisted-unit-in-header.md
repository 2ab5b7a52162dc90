# XC2: an optional column with an unlisted unit is ignored

- **Found by** an independent tester (a model).
- **Symptom.** `Committed (Gbit)` and `Min term (month)` were taken for the user's own columns, so `apply` reset their values.
- **Cause.** Units were a closed list.
- **Fix.** Anything in brackets after a column's name is a unit. The list, which is still required without brackets, has more spellings.
  Refusing every name that begins like a column was rejected, because `Committed until` is a plausible column of the user.
- **Cost.** None.
- **Test.** `test_optional_column_with_another_unit_or_none_is_refused`.
