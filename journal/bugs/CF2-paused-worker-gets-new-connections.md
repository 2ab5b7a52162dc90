# CF2: a paused viewer worker got new connections

- **Found by** an independent tester (a model), as a lead: a steered `follow_channel` stalled for about 2.2 s.
- **Symptom.** Every connection of the next 1.3 s closed without an answer, also the resumes of that worker's viewers. On real processes, 60 steered
  clients stalled for up to 1.68 s. The 2.2 s did not repeat.
- **Cause.** The pool chose a worker by its last reported load only.
- **Fix.** A worker whose report is overdue, and which neither runs nor waits for a CPU, gets no connection. The stall was then 1.22 s.
  An overdue report alone does not count, because a burst on a busy host would then go to the relay process.
- **Cost.** Two reads of `/proc` for each overdue report. The connections of the first 0.4 s of a pause still close with the worker.
- **Test.** `test_paused_worker_gets_no_new_connection` in `tests/node/workers/test_blocked_workers.py`.
