# HS3, LM7, HS16, HS22, HS23: HLS requests escape their budgets

Found by independent testers (models).

| ID | symptom | cause | fix |
| --- | --- | --- | --- |
| HS3 | 64 connections without a token got 30,000 answers a second, took 95% of the relay process, and valid joins were refused. | A lease was refused at once, before any budget. | A refusal waits for the budget of requests without a valid token, and is 429 above the rate limit. It answers only the requests that it was charged for. |
| LM7 | `GET /v1/hls/a` held a connection for 122 s. | The worker took over the connection at the prefix. | It does so at the first valid lease. |
| HS16 | One session fed 20 viewers. | Leases were keyed by the raw path, and a lease that was never renewed was never charged. | Keys have the decoded name, and numbers with leading zeros get 404. The first media of each segment is charged at once. |
| HS22 | HEAD before each GET gave 429. | HEAD was charged as media. | It is charged as a request, and its body is not copied to the worker. |
| HS23 | One session fed a viewer at each of its edges. | Each edge had its own bucket. | While both edges have a session, they exchange its usage every second, in one message for all sessions. |

The same kind was open after authentication: a session could keep any number of blocking reloads with different queries waiting, and paid
only at their answers. A request that reaches the relay process now costs 10 ms of media beforehand, and all such work gets at most 60% of that process.

For HS23, moving the session and its bucket to the edge that asked last was rejected. A player that probes both edges would release
and rejoin the channel with each lease.

**Cost.** One more lease for each segment, at most. Under a flood, a refusal takes up to 4 s. Edges have a new peer message.

**Test.** `tests/node/output/hls/test_requests.py`, from `test_rate_limit_covers_every_spelling_of_a_path` on, and
`tests/virtual_time/test_hls.py::test_two_edges_of_a_session_share_its_rate_limit`.
