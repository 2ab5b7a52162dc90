# O10: the handover of an unused channel never ended

Found by an independent tester (a model). Its first viewer got `no_publisher`.

**Cause.** The origin had no counters for the channel, and so reported no final sequence number.

**Fix.** The epoch that begins a handover creates them.

**Tests.** `tests/node/forwarding/test_handovers.py::test_channel_that_the_origin_never_served_is_handed_over`.
