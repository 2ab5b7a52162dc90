# G18: `apply` exited with 1 before a small reservation was released

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** Removing a trunk that had a link of under 35 kbit/s gave exit 1 and `unreleased_capacity`, without a fault.
- **Cause.** A link is deleted only after its token bucket has refilled, which takes over 15 s at that rate.
- **First attempt, undone.** Adding that time to the timeout of `apply` broke the documented 15 s.
- **Fix.** A link whose trunk or sender has no capacity left cannot return, so it is deleted once its sender has released it.
- **Not changed.** A lowered capacity that such a link alone exceeds stays pending beyond 15 s, as documented.
- **Test.** `tests/end_to_end/test_release_of_small_link.py`.
