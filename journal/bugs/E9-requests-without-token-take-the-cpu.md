# E9, E10, J8: requests without a token took a node's CPU

- **Found by** an independent tester (a model), on real processes.
- **Symptom.** 800 requests a second for an origin's `/metrics` made it refuse joins (E9). A burst of 6,000 pipelined ones delayed an edge's frames by 2 s,
  and the edge killed a healthy worker with 130 streams (E10).
- **Cause.** The rate limit counts requests, but rendering takes 1 ms, and a 429 costs as much as an answer. An edge's request queue budgets reads, not the
  requests in them. The answers filled the worker's pipe ahead of its frames and report requests.
- **Fix.** Every HTTP server paces the answers to requests without a valid token, and gives rendering a tenth of the time.
- **J8, a regression** that a second tester (a model) showed: requests waited for a rendering without a limit, so 400 a second filled the connection limit.
  They now get the previous text, and the queue of the others is bounded.
- **Cost.** During a flood, `/metrics` is about ten renderings' time old.
- **Not changed.** Pipelined requests with a valid token are not paced, and a report request still counts as unanswered while it waits in the pipe.
- **Test.** `tests/runtime/test_request_floods.py`.
