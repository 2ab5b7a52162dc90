# G4: the frontend of a lost machine could not be replaced

**Found by** an independent tester (a model), on real processes.

**Symptom.** `replace` rejected the frontend that shares a planner's machine. After three machines had moved, no node had a connection.

**Cause.** `replace` knew only planners, and nodes and planners read the frontends' addresses only at their start.

**Fix.** `replace` takes a frontend. Direct connections and both kinds of tunnel read its address on each attempt.

**Cost.** One read of config.json per attempt. The operator copies that file to every node.

**Test.** tests/end_to_end/test_frontend_replacement.py, which covers the direct connections.
