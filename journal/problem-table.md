# The overall state follows one saved table of problems

**Problem.** The state was `degraded` for a metro without video, and `healthy` while a publisher stalled for 8 s of every 10 or a drained
metro refused every request. Start times were kept by kind, in one process's memory.

**Decision.** A row is (kind, name), with a start time and viewers. Nodes report what their clients got: each reason of an answer 503, and each
channel whose publishers are overdue. So a refusal with a new cause appears without a new kind.

| where start times are kept | result |
| --- | --- |
| each planner's memory (before) | A restarted planner shows its own start. |
| the replicas' heartbeats (not built) | Lost when all planners restart, and no basis for a timeline. |
| the epoch log, beside the plan entry (chosen) | Survives restarts and backups. Frontends and nodes never receive it. |

**Cost.** An entry carries the compressed table when a row has started or ended. If no epoch follows within 2 s, the leader saves one; the wait
keeps it out of a repair. A start is lost if all planners stop within 3 s of it. The size with thousands of rows was not measured.

**Limit.** An edge cannot tell retries from new viewers, so `refused_requests` has no count of viewers.

**Tests.** tests/end_to_end/test_dashboard_problems.py and test_problem_start_times.py.
