# A12: a refusal misstates the required rate

Found by an independent tester (a model).

**Symptom.** The required rate was the available one plus 0.01 Mbit/s.

**Cause.** The planner knew only the channel's mean rate, and raised it until it exceeded the free rate.

**Fix.** It sizes each missing branch on the fastest path, and names the resource that lacks the most. A published refusal is
replaced when its free rate changes by 10% of the required one.

**Cost.** None measured.

**Test.** `tests/planning/test_refusals.py::test_required_rate_of_a_refusal_is_the_least_that_admits_the_pair`
