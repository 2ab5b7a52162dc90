# K33: a restarted planner plans late

- **Found by** the project's own runs.
- **Symptom.** A restarted replica votes after 1.0 to 1.7 s, but can plan only after 2.1 to 5 s.
- **Cause.** Its worker imports numba and loads the cached kernels.
- **Open.** The attempts below failed. The worker already starts beside the replica's imports if a CPU is idle.
- **Test.** `test_restarted_replicas_can_plan_within_two_seconds` in `tests/end_to_end/test_control_plane_deadlines.py`, expected to fail.

Three replicas that restarted together on 4 CPUs were ready after 1.9 to 2.5 s in four runs. The worker alone needs 1.2 to 1.5 s, with no dominant part:

| step | seconds, in three runs |
| --- | --- |
| import numpy and numba | 0.22 to 0.31 |
| import the worker and the engine, with scipy | 0.26 to 0.36 |
| numba's registries | 0.14 to 0.16 |
| load 45 cached kernels | 0.44 to 0.50 |
| plan the tiny topology that loads them | 0.09 to 0.14 |

| attempt | result |
| --- | --- |
| Load cached kernels without numba's registries | 1.49 to 1.77 s of CPU time instead of 1.50 to 2.03 s, on a busy host. The gain is within the noise, and relies on numba's internals. |
| Omit numba's table of defined symbols | The worker never became ready. |

The imports and the loading are needed by any new process that uses numba. Removing them takes kernels that are compiled ahead of time, which was not built.
The documented deadline for service is 2 s after the majority votes, so at least 3 s after the start. These runs are within it; the earlier starts of up to 5 s are not.
