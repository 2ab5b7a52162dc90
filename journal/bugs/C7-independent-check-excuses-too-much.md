# C7, K39: the independent check excused too much without planners

**Found by** an independent reading (by a model) of its changes. Each relaxation had followed a failing report.

| it accepted | now |
| --- | --- |
| Any `end` during a trunk's fault, or after the loss of several edges | Only with the reason `delay`, or if no reserved path leads around the faults |
| Any refusal after the loss of a trunk or of several edges | Only if no reserved path leads around the faults; `capacity` counts toward the share below |
| Unlimited time for a replica's start on a machine without an idle core | 2 s |
| `capacity` for 5% of the joins | 3.5% |

**Tests.** tests/testbed/test_independent_check.py has six records that the old rules accepted. In one invalid run of curlew-24 (seed 8110),
the new rules added one `slow_heal` of 2.36 s after the restart of all replicas. No recorded run has exercised the rule for reserved paths.

**Remains.** Any trunk's fault extends a replica's start. The gap
marker of an expired resume may cover buffered frames. The workload has no drain, `apply` or TLS.
