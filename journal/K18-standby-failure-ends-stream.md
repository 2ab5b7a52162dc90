# K18: a standby's failure without planners ends a stream

Found by the project's own runs.

**Symptom.** One of 120 seeded cases ended a stream while all join headroom was in use.

**Cause.** The deputy had exact copies of the standby's two feeds, but divided the channels differently, so a large one fitted
neither.

**Fix.** The copy of a local feed holds one more channel. Local links are the cheap ones, and the deputy asks them first. All of
600 cases pass.

**Cost.** 0.1% of curlew's bill, and 1.1% of curlew-300's.

**Test.** `tests/planning/test_planner_outage.py::test_standby_failure_after_any_number_of_cold_joins_ends_no_stream`, seed 11

**Still open.** With a `keyframe_ratio` of 8, one of 48 cases ends a standby's own stream: its deputy's link lacks 10 kbit/s. This is not traced.
`test_standby_failure_ends_no_stream_with_large_keyframes` has the case.
