# CD5: over 1,000 connections without a token bypassed the request pacer

- **Found by** an independent tester (a model), on real processes. It is a regression of 1daae9f, the fix of J8.
- **Symptom.** 1,500 connections that polled an origin's `/metrics` took 95 to 98% of its core, and it refused 8 of 8 joins.
- **Cause.** With 1,000 requests waiting, a further one was answered at once and closed, so its client repeated it without any delay.
- **Fix.** Every such request waits. The queue is bounded by time: after 4 s a request is answered, and its connection closes.
- **Cost.** During a flood, a probe can wait for 4 s instead of 0.4 s, and holds its connection for that time.
- **Test.** `test_requests_of_over_a_thousand_connections_are_paced` in `tests/runtime/test_request_floods.py`.

| connections | timeout | origin CPU | joins refused or ended, of 8 | steal |
| --- | --- | --- | --- | --- |
| 8,000 | 4 s | 41% | 0 | 1.1% |
| 14,000 | 4 s | 61% | 2 | 0.2% |
| 14,000, two runs | 7 s | 43%, 42% | 1, 2 | 0.2%, 0.7% |

**Not fixed.** Beyond 10,000 connections, requests time out and exceed the paced rate. A timeout of 7 s covers the whole connection limit, but it did not
prevent the refusals, and it would let waiting requests fill that limit as in J8. The remaining cause is not traced. Accepting connections is not paced.
No test shows it: fewer connections with a shorter timeout would exceed the paced rate, which the runs with 7 s rule out as the only cause.
