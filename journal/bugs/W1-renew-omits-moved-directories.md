# W1: `renew` omitted the processes whose directories had moved

**Found by** an independent tester (a model).

**Symptom.** The manual says that only a process needs its `processes/NAME/`. Without them, `renew` renewed 0 processes and exited 0.

**Cause.** Those directories were its only list of processes.

**Fix.** It creates the missing ones from config.json and the leader's topology. Without a leader it renews the others and exits 1.

**Cost.** A call to the leader if a directory of `init` is missing. If only that of a later node is, `apply` issues it.

**Test.** `test_renew_issues_*` in tests/end_to_end/test_credential_recovery.py.
