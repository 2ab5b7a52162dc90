# S5: an origin that restarted after the backup never took over

**Found by** an independent tester (a model): after a restore, the loss of the active origin ended every stream.

**Cause.** The restored plan named the origin's earlier process, whose successor counts as having no publisher. Only a starting node registered.

**Fix.** A frontend sends a node that holds a lost epoch, or an origin that the plan does not name after a skip, through the start request again.

**Cost.** One epoch.

**Tests.** tests/controller/test_lost_history.py, tests/end_to_end/test_restores.py.
