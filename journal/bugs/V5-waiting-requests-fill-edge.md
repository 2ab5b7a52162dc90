# V5: requests for a channel without a publisher filled an idle edge

**Found by:** an independent tester (a model).

**Symptom:** Requests for a live channel got 503 `capacity`, and `/readyz` failed.

**Cause:** A request held its rate from its arrival until its refusal.

**Fix:** It takes its rate when its stream starts, and is refused then if the rate no longer fits. It still holds CPU capacity
while it waits, which paces a burst, unless the channel is known to have no publisher.

**Cost:** A burst above the limit can join channels that are then refused.

**Test:** `tests/node/viewers/test_edge_limits.py::test_requests_that_get_nothing_take_no_egress`
