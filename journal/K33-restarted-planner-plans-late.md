# K33: a restarted planner plans late

- **Found by** the project's own runs.
- **Symptom.** A restarted replica votes after 1.0 to 1.7 s, but can plan only after 2.1 to 5 s.
- **Cause.** Its worker imports numba and loads the cached kernels.
- **Open.** No fix was attempted. The worker already starts beside the replica's imports if a CPU is idle.
- **Test.** `test_restarted_replicas_can_plan_within_two_seconds` in `tests/end_to_end/test_control_plane_deadlines.py`, expected to fail.
