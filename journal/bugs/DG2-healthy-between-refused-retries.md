# DG2: `status` is healthy between the retries of a refused viewer

**Finder.** An independent tester (a model), as a lead.

**Symptom.** One viewer was refused at every attempt and retried after 1 s. The state was `healthy` in 6 of 80 samples.

**Cause.** `refused_pairs` came from the current plan alone. A refused viewer leaves, so the plan drops its pair until the retry.

**Fix.** The problem stays listed for 5 s after the last plan with a refusal, as `full_edges` does.

**Cost.** The state returns to `healthy` up to 5 s later.

**Test.** `test_refusal_impairs_the_state_between_the_retries_of_its_viewer` in `tests/controller/test_status_evidence.py`.
