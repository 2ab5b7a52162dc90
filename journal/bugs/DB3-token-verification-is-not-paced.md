# DB3: refused requests with a token made nodes refuse joins

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 16 connections that repeated a token with a wrong signature saturated an origin.
- **Cause.** The pacer charged 0.2 ms per request, without the verification. Errors for a valid `view` token were not paced at all.
  Nor was an edge's 401 for a plain stream request, whose retries filled the queue in which viewers wait.
- **Fix.** The verification's CPU time is charged. The two other kinds have their own pacers, so they delay no probe.
- **Cost.** During a flood, those errors wait for up to 4 s and hold their connections meanwhile.
- **Tests.** The two that name DB3 in `tests/runtime/test_request_floods.py`.

| node | token | connections | CPU before, after | joins served of 20, before, after |
| --- | --- | --- | --- | --- |
| origin | wrong signature, two keys | 16 | 97%, 74% | 0, 20 |
| origin | the same | 2,000 | not run, 85% | not run, 20 |
| origin | valid and signed | 16 | 96%, 43% | 0, 20 |
| origin | `view` | 2,000 | 86%, 50% | 19, 20 |
| edge | expired | 6,000 | 78%, 80% | 12, 20 |

Each is one run. Steal was 2.4% before, and up to 1.3% after.

**Not fixed.** As in [CD5](CD5-many-connections-bypass-the-pacer.md), requests that time out exceed the paced rate. By the measured cost of about 1 ms, about 3,000 connections with a wrong
signature still saturate an origin.
