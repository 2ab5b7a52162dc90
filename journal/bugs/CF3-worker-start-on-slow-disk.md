# CF3: a worker's start on a slow disk blocked new requests, and was aborted

- **Found by** an independent tester (a model), as a lead.
- **Symptom.** With 80 ms for each file that a worker imports, 60 of 250 viewers waited up to 10.3 s for their first frame, and the worker was killed.
- **Cause.** A starting worker got the sockets at once, and its 10 s included the waits for the disk.
- **Fix.** The relay process keeps the sockets until the worker reports. If the worker is [blocked](CF2-paused-worker-gets-new-connections.md) or exits before that,
  others get them. Blocked time counts only toward a limit of 60 s, and an uninterruptible wait is no silence. Link workers share these limits.
  The longest wait was then 0.39 s, and no worker was killed.
- **Cost.** Meanwhile the relay process serves those viewers, within its own CPU capacity.
- **Tests.** `tests/node/workers/test_blocked_workers.py`. They emulate the disk with sleeps, so none covers the uninterruptible wait.
