# HS13: one freeze of the source ends low latency

Found by an independent tester (a model).

**Symptom.** After a freeze of 0.9 s, a warm edge listed no parts and a target duration of 3 s for good, unlike a cold one.

**Cause.** One long part or segment changed both values, and nothing restored them.

**Fix.** Both follow the mean duration of the listed parts. A segment that a freeze has prolonged is listed with the longest permitted duration.

**Cost.** That segment's `EXTINF` is too short by up to 1 s. The next date is exact.

**Test.** `tests/node/output/hls/test_segments.py::test_one_freeze_of_the_source_changes_neither_the_parts_nor_the_target_duration`.
