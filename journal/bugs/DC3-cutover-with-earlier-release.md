# DC3: the upgrade from 679ea37 ended streams behind a full trunk (partly open)

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** When the old gateway stopped, its upgraded child ended 2 or 3 of 8 streams for 8.5 s.
- **Cause.** The child left its parent for a cutover. The gateway ignored the cutover and kept its trunk branch, so the new one had no capacity.
- **Fix.** The frontend marks the reports of such edges, and no cutover may change the parent of one. In one run, no stream ended.
- **Cost.** An optional field of the report.
- **Open.** That gateway exits after 10 s with its children attached, as in its own release. Each stream then had one gap, of 6 frames in the first.
- **Tests.** `test_*_of_an_earlier_release*` in `tests/planning/test_drains.py`, with the open part as an expected failure.
