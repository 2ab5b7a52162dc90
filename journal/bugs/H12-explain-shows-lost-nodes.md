# H12: `explain` and the dashboard showed paths through lost nodes

**Finder.** An independent tester (a model).

**Symptom.** They also showed traffic from a dead origin, and 0 viewers for an edge that was lost before the planner's restart.

**Cause.** Routes and links outlast a node, as heal headroom, and these views ignored `lost_nodes`.

**Fix.** A lost edge or origin is the explanation, a path through a lost relay is omitted, and an unknown audience is null.

**Cost.** None.

**Test.** `tests/controller/test_status_evidence.py`.
