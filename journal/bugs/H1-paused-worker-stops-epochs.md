# H1: a paused planning worker stopped all epochs

**Finder.** An independent tester (a model).

**Symptom.** After SIGSTOP to the leader's worker no epoch was saved, and `status` was healthy.

**Cause.** `WorkerProcess.call` waited without limit, and readiness meant only that the worker had once initialized.

**Fix.** The replica samples its worker's state and CPU time. A worker that is stopped, or blocked during a call, is unready after
0.4 s, so the leader yields (H6), and is replaced after 4 s. A fixed time limit on calls was rejected, because a large plan takes 30 s
or more. A worker that spins without end is replaced at a limit of CPU time that grows with the plan, to 210 s for curlew, and
doubles after each replacement, so that any finite step completes (`test_worker_that_spins_without_end_is_replaced`).

**Cost.** One read of /proc every few ticks.

**Test.** `tests/end_to_end/test_planning_worker_faults.py`, and `test_blocked_worker_is_killed_but_a_busy_or_idle_one_is_not` in
`tests/controller/test_worker.py`.
