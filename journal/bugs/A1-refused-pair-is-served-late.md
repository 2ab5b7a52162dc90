# A1: a refused pair is served late

Found by an independent tester (a model).

**Symptom.** After a cut left only a path of 450 ms, viewers got 200 and every frame late, while `explain` said refused.

**Cause.** Only joins were checked against the delay bound. A retrying viewer kept its channel's repair going, and a repair's
descendants were never checked.

**Fix.** A parent grants no request whose path exceeds the bound. A node whose path becomes late starts no viewer, and ends the
channel after 2 s, or at once if the plan refuses it too. The nodes' own prediction decides, not the plan's refusal, so this works
without planners and a heal needs no epoch.

**Cost.** A repair that is predicted to be late is refused, even if its frames would have been just in time.

**Test.** `tests/node/forwarding/test_revocation.py::test_stream_does_not_continue_on_a_backup_path_that_is_predicted_to_be_late`
