# CP8: `apply` gives a full trunk to a request that has just arrived

Found by an independent tester (a model).

**Symptom.** An `apply` that only added a channel ended running streams, and its preview named none.

**Cause.** The new planner admitted every pair that the saved plan did not refuse, by audience. During an `apply`, a refusal ends a stream.

**Fix.** The new planner copies the waiting flags, and a new leader takes them from the edges' reports. An estimate omits the requests that no epoch has answered. See [the design](../admission-order.md).

**Cost.** None.

**Test.** In `tests/planning/test_admission_order.py`: `test_request_that_meets_a_new_planner_displaces_no_stream`.
