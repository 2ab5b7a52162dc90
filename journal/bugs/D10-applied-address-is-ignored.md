# D10: a node ignored its applied address

**Found by** an independent tester (a model). The restarted origin listened on its old address. A changed `http_url` never reached the
certificate either.

**Cause.** `apply` wrote only missing directories.

**Fix.** It issues the directory again if either value differs, and names the remaining step.

**Cost.** None.

**Tests.** tests/end_to_end/test_confirmed_changes.py.
