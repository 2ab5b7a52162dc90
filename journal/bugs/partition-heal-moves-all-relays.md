# The heal of one partitioned edge moved a fifth of all branches

- **Found by** a developer (a model), in a run with all pairs on 160 machines, of which a tenth were starved. The set of partitioned edges changed 432 times, mostly
  for under 0.5 s, and the nodes made 2.3 million moves.
- **Cause.** A heal chose the relays of the edge's 430 channels again, in every site and without a cost for a move. In the planner alone, one heal moved 105,807 branches, and 143,353 with lanes.
  The verdicts came from one probe that timed out while its two witnesses had passed.
- **Fix.** A heal changes only the edge's own parents: 421 and 425 moves. A verdict repeats the three probes together, and waits 0.1 s after both witnesses have passed.
- **Cost.** A real partition was found 0.1 s later, but 0.4 s behind 30 ms trunks, which caused [XA2](XA2-partition-verdict-is-too-late.md).
- **Remains.** A starved prober can still make a trunk lost for a moment, which moves all of its channels.
- **Tests.** `test_heal_of_a_partitioned_edge_moves_only_its_own_branches` in `tests/planning/test_relay_work.py`, and
  `test_one_failed_probe_does_not_make_an_edge_partitioned` in `tests/controller/test_failure_detector.py`.
