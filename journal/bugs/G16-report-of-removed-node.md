# G16, G17: the last report of a removed node stayed in force

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** `status` stayed `impaired` for a removed edge's refused viewer (G16). `drain` took a removed backup origin for one with a publisher, so it
  waited for its timeout, and later called the main origin safe without closing its channel (G17).
- **Cause.** Readers of the reports omitted only lost nodes, and a removed node is not lost.
- **Fix.** The replica's accessor omits removed nodes for every reader.
- **Test.** `tests/end_to_end/test_removed_node_reports.py`.
