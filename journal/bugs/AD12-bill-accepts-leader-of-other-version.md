# AD12: `bill` accepted a leader of another version

**Finder.** An independent tester (a model).

**Symptom.** Against a leader of 5a5796e, `bill` ended with a traceback, and `--json` and `--csv` printed the old fields.

**Cause.** `AdminClient.call_leader` checked the version only if its caller asked for that.

**Fix.** It checks by default. Only `backup` and `export` opt out.

**Cost.** None.

**Test.** `tests/cli/test_planner_versions.py`.
