# M12: `token rotate` undid a concurrent `replace`

**Finder.** An independent tester (a model).

**Symptom.** config.json had the dead planner's address again.

**Cause.** The rotation wrote back the configuration that it had read at its start.

**Fix.** The lock of S10.

**Cost.** None.

**Test.** `tests/end_to_end/test_rotation_during_replace.py`.
