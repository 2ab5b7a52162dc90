# W3: a bill's interval started before its month

**Found by** an independent tester (a model).

**Symptom.** With `--interval-s 604800`, the first row of March had a `start_time` in February, but only March's cost.

**Cause.** Intervals are aligned to Unix time.

**Fix.** The first row starts no earlier than the month. It has no cost.

**Test.** `test_long_interval_starts_within_its_month` in tests/controller/test_bill_retention.py.
