# P4: a second restore of one backup lowered epoch and sequence numbers

**Finder.** An independent tester (a model).

**Symptom.** After a backup, all planners restarted. The backup was restored beside running nodes, and then with every process stopped. An edge
adopted epoch 7,345 after 12,824.

**Cause.** The first restore added the margin and the elapsed time to the nodes' epoch, which already had both from the restart's skip.

**Fix.** A witnessed epoch counts only if the skip from the log's own last epoch is not at least 100 above it.

**Cost.** None. The limit of S2 remains.

**Test.** `test_recovery_without_a_witness_skips_an_earlier_one_with_a_witness` in tests/consensus/test_old_disks.py.
