# O11: an outage of both encoders caused a second failover

Found by an independent tester (a model). The second gap came 3.1 s after the fault.

**Cause.** Only the declared backup delayed its readiness, even while it was the active origin.

**Fix.** Whichever origin is inactive waits 1.2 s.

**Cost.** A main origin whose encoder has just recovered takes over up to 1.2 s later.

**Tests.** `tests/node/ingest/test_origin_readiness.py::test_recovered_encoder_of_the_inactive_main_origin_stands_by_and_keeps_its_timeout`.
