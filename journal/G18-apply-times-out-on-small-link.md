# G18: `apply` exited with 1 before a small reservation was released

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Removing a trunk that had a link of under 35 kbit/s gave exit 1 and `unreleased_capacity`, without a fault.
- **Cause.** A link is deleted only after its token bucket has refilled, which takes over 15 s at that rate.
- **Fix.** `apply` adds that time to its timeout. Deleting the link earlier would let a restarted sender exceed the byte limit.
- **Cost.** `apply` reports a real obstacle later by the same time.
- **Test.** `tests/end_to_end/test_release_of_small_link.py`.
