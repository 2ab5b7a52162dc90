# O3: replacing a publisher caused a failover

Found by an independent tester (a model). The new publisher got 200, and none of its frames was delivered.

**Cause.** The old publisher was ended at the request, and the origin reported silence until the new one's first frame.

**Fix.** A replacement has the usual 0.6 s for its first frame. That passed the case, but an encoder can take seconds. So on a channel with a backup
origin, a sending publisher now continues until its successor's first frame.

**Cost.** Its 409 comes that much later.

**Tests.** `tests/node/ingest/test_origin_readiness.py::test_replacement_is_silent_only_after_the_takeover_timeout`,
`tests/end_to_end/test_origin_faults.py::test_replacement_with_a_late_first_frame_causes_no_failover`.
