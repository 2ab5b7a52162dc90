# M15: an existing directory got no identity

**Found by** an independent tester (a model). A new node whose directory already had `https.pem` could not start.

**Cause.** `apply` tested for the directory.

**Fix.** It tests for process.json, which is written last.

**Cost.** None.

**Tests.** tests/end_to_end/test_apply_with_existing_directory.py.
