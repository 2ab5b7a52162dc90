# Y4: a silent publisher made edges refuse the resumes of other channels

Found by an independent tester (a model), as a regression from the fix of [B4](B4-backlog-on-empty-network.md). One of 8 channels of 2 Mbit/s was silent for 3.3 s.
Meanwhile 2 of 7 resumes of the others got 503 `capacity` on empty trunks, and the rest took 1.0 to 1.6 s.

**Cause.** The request for a backlog that did not exist yet had `Purpose.LIVE`, so it took the budget for temporary rate before any resume, and shared it with repairs.

**Fix.** The origin marks such a request with `KeepaliveKind.STALL`, and nodes report it separately, in `speculative_limits_kbps`. It gets what all other requests leave of the budget,
and nothing on an egress or trunk where a viewer's replay requests rate. When the backlog arrives, it becomes an ordinary request. Now 7 of 7 resumes pass, in at most 0.42 s.

**Cost.** A stall that coincides with other requests can again wait for an epoch. The standing bill is unchanged. Earlier planners ignore the new field, and earlier relays the mark.

**Tests.** `test_temporary_rates.py::test_speculative_request_takes_no_rate_from_another_request`,
`test_catch_up_delay.py::test_request_is_speculative_on_every_link_until_the_backlog_arrives`.
