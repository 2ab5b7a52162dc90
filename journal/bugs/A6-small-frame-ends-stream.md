# A6: one small frame ends a stream

Found by an independent tester (a model).

**Symptom.** One frame at 90% of its usual size ended the most watched stream on a full trunk.

**Cause.** It counted as two changes of size, so the meter published its prior for video, which did not fit.

**Fix.** Pictures of equal size lower that count, so isolated ones have no effect. And the origin reports whether a variable
stream has stayed within its declaration. If such a stream's new descriptor would end a pair, the plan keeps the declared one.

**Cost.** One optional report field. On a full resource, a stream that then does exceed its declaration ends only after its first
large frames.

**Test.** `tests/model/test_meter.py::test_isolated_frames_of_another_size_keep_the_declared_descriptor` and
`tests/planning/test_reconciliation.py::test_variable_picture_sizes_end_a_stream_only_if_its_traffic_outgrows_the_trunk`
