# SB1: the tick of 20 ms made distant descendants late

**Found by** an independent tester (a model), in the [longer tick](../steady-polls.md). Behind three relays with 90 channels of 5 frames a second and a trunk of 340 or 350 ms,
the p99 delay was 409 to 420 ms, against 365 to 375 ms before.

**Cause.** A relay checked only the slack of its own path.

**Fix.** It also checks the queue delay of each link that it sends on, which the planner derives from the least slack below that link. The p99 was then 360 and 371 ms.

**Cost.** Such relays keep the short tick. In curlew's first plan every relay's links have at least 130 ms, and the limit is 70. Until an epoch has planned a distant join, its ancestors can still have the long tick.

**Test.** `test_relay_has_a_long_tick_only_if_its_descendants_have_slack` in `tests/node/core/test_sparse_links.py`.
