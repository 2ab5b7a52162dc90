# DG1: operator commands fail against planners of 0.1.0

**Finder.** An independent tester (a model), as a lead.

**Symptom.** Before the planners of 37c27de were upgraded, the new `status`, `explain`, `apply` and `event add` raised `KeyError`. The last two had saved their change.

**Cause.** They required fields that later releases added to the answers.

**Fix.** Those fields are optional. `status` shows the state `unknown`, because such a planner lists no problems.

**Tests.** `tests/cli/test_earlier_planners.py`. Eleven commands also exited 0 against a real cluster of 37c27de.
