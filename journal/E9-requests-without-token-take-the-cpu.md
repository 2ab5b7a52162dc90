# E9, E10: requests without a token took a node's CPU

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 800 requests a second for an origin's `/metrics` made it refuse joins (E9). A burst of 6,000 pipelined ones delayed an edge's frames by 2 s,
  and the edge killed a healthy worker with 130 streams (E10).
- **Cause.** The rate limit counts requests, but rendering takes 1 ms, and a 429 costs as much as an answer. An edge's request queue budgets reads, not the
  requests in them. The answers filled the worker's pipe ahead of its frames and report requests.
- **Fix.** Every HTTP server paces the answers to requests without a valid token, and gives rendering a tenth of the time.
- **Cost.** `/metrics` answers about 100 requests a second, and further ones wait.
- **Not changed.** Pipelined requests with a valid token are not paced, and a report request still counts as unanswered while it waits in the pipe.
- **Test.** `tests/runtime/test_request_floods.py`.
