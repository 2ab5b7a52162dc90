# U3: requests for an unreachable channel hid idle edges from steering

**Found by:** an independent tester (a model).

**Symptom:** While 30 clients at each of two idle edges waited for the channel of a dead origin, a full edge refused 25 of 25 requests to `/v1/watch` for a live channel.

**Cause:** The free share that an edge reports counted the rates of all waiting requests. The fix of V5 exempted only channels without a publisher.

**Fix:** After a refusal while the channel has no open stream, its waiting requests count no rate, until a stream starts.

**Cost:** When such a channel returns, steering learns of its audience only as the streams start.

**Test:** `tests/node/viewers/test_edge_limits.py::test_audience_of_an_unreachable_channel_leaves_the_egress_open_to_steering`
