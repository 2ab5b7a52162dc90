# DB2: the retries for one channel exhausted the request rate of all

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** While 3,000 `follow_channel` clients waited for a publisher, 24 to 30% of the joins of a live channel got 429.
- **Cause.** The client retried after 0.2 s whatever the answer, and all channels share the token bucket of the `view` role.
- **Fix.** Once 429 or `no_publisher` has lasted 2 s, the client waits 1 s. That alone only moves the threshold to about 3,000 clients, and other clients retry too.
  So from the bucket's exhaustion until it is full again, a channel whose latest answer was 503 cannot take its last tenth. The total rate and burst are unchanged.
- **Result.** No join of the live channel was refused with 3,000 or with 6,000 waiting clients, in one run each. The 6,000 got 59,320 answers 429 themselves.
- **Cost.** A client that has waited over 2 s gets its first frame up to 0.8 s later.
- **Tests.** `test_lasting_refusal_is_retried_once_per_second` in `tests/test_client_resumption.py`, and
  `test_retries_for_a_refused_channel_leave_request_rate_for_another` in `tests/node/viewers/test_edge_limits.py`.
