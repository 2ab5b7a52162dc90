# CL1: a slow trunk exceeds the budget of temporary rate

- **Found by** an independent tester (a model), who compared the documents with the promises.
- **Symptom.** Temporary rate may reach 100% of the bill only after a loss. It also does so for 2 s after a trunk is found slow.
- **Cause.** [D5](D5-ring-has-no-alternative.md)'s fix gives the replays of a detour that budget, so that its streams do not end.
- **Open.** Ended streams are worse than 2 s of a higher bill, so that fix stays.
- **Test.** `test_slow_trunk_keeps_the_ordinary_budget` in `tests/planning/test_temporary_rates.py`, which is expected to fail.
