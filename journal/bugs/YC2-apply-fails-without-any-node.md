# YC2: `export` and `apply` failed while no node ran

- **Found by** an independent tester (a model).
- **Symptom.** After the loss of all machines and a `restore`, both commands answered 503 indefinitely. So no node could get its new address. Release 9b0c0df9 permits that.
- **Cause.** The fix of AD18 refuses an estimate until a node has reported. Without any node, none reports, and no witness declares one lost.
- **Fix.** The refusal ends once a frontend has been connected to the leader for 5 s, in which a running node reconnects. The preview then counts the edges that have not reported.
- **Cost.** If a partition separates all nodes from all frontends, a preview omits their viewers, and says so. `export` then has no demand.
- **Test.** `test_estimate_proceeds_once_no_node_has_reached_a_running_frontend`.
