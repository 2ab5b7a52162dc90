# P1: edges ignored a rotation during an upgrade

**Finder.** An independent tester (a model).

**Symptom.** Nodes were upgraded from 679ea37 before the frontends. After `token rotate view --overlap-s 0`, 2 of 4 edges accepted the revoked
token and rejected the new one.

**Cause.** An old frontend drops a credential's version, so an upgraded node prefers the earlier rotation, which has one.

**Fix.** CHANGELOG.md gives the order, and forbids rotations until the planners and frontends are upgraded. The code is unchanged.

**Cost.** No rotation during that step.

**Test.** None in the project, because it needs both releases. A live upgrade in the documented order passed.
