# O2: a drain moved channels to an origin that could not serve them

Found by an independent tester (a model). `drain` exited 0, and half of the streams ended.

**Cause.** A publisher at the backup was the only condition.

**Fix.** The planner tries all pending handovers together before it offers one, and each again when it completes. A channel that would lose a viewer
stays, with `is_blocked` in its assignment, and `drain` exits 1. A heal, a full plan or a repeated `drain` tries again.

**Cost.** A drain's first epoch on curlew takes 0.17 s instead of 0.05 s. Assignments have new fields with defaults; stored entries open unchanged.

**Tests.** `tests/planning/test_origin_selection.py::test_drain_*`, `tests/controller/test_origin_previews.py`.
