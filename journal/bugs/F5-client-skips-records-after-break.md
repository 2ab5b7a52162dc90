# F5: the Python client skipped records after `break`

**Finder.** An independent tester (a model).

**Symptom.** A second loop over one subscription silently lacked frames.

**Cause.** The rest of a read's records lived in the abandoned generator.

**Fix.** The subscription holds them, for iteration and `read_records` alike.

**Cost.** None.

**Test.** `tests/test_client_iteration.py`.
