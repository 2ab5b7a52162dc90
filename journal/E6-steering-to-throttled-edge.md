# E6: a throttled home edge makes its site refuse its channels (open)

**Found by:** an independent tester (a model), on real processes.

**Symptom:** The ingress of one edge of five was limited to 0.48 Mbit/s, with channels of 1 Mbit/s. From 2 to 25 s later, 22, 44 and 46 of 46
requests to `/v1/watch` for its home channels got 503 `capacity`. Without the limit, none did. Most direct requests at healthy edges failed too.

**Cause**, from reading the code and the refusals:

- The answer to a probe ignores the edge's overload, so the other edges keep redirecting to it.
- It refuses only after the deadline for another redirect.
- Joins at the other edges still pass through it, and the standby's link is refused because it "shares a full trunk".

**Fix:** None was attempted. Because of the third cause, a redirect alone does not suffice.

**Test:** `tests/node/viewers/test_overloaded_edge.py` shows the first cause only.
