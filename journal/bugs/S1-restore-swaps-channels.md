# S1: viewers got another channel's frames after a restore

**Found by** an independent tester (a model): after `restore` and a repeated `apply`, 633 of 633 frames were of another channel.

**Cause.** Nodes, frontends and planners assumed that every epoch descends from the one that they hold. A restore or a lost majority of
disks breaks that, and `apply` then gives the lost indexes to other names. S3 to S5 have the same cause.

**Fix.** Everything that is keyed by an index, an incarnation or an epoch:

| state | after a snapshot of another history |
| --- | --- |
| a node's publishers, viewers, buffers, subscriptions, meters and counters, by channel index | `NodePlan` compares names, and each owner discards the stale indexes |
| a request that waits for a probe or for capacity | resolves its channel again |
| a subscription between nodes of two histories | `Subscribe` has the channel's name, and the parent checks it |
| sequence numbers of a channel that is added again | start at the epoch that added it |
| links, handshakes and a frontend's sessions, by node index | closed; a node that the plan lacks gets an empty snapshot |
| reports, by node index and `start_epoch` | restricted to the surviving topology; the node then restarts them with a snapshot |
| origin assignments | S4 |
| origin incarnations | S5 |
| routes and reservations for the demand since the backup | the node keeps its lost plan until the engine has planned with the reports |
| deltas, by base epoch | S2 |

Rejected: keeping the lost indexes as placeholders in the restored topology. The planner cannot know them while their holders are
paused. Also rejected: restarting each node's state, which ends the streams of the surviving channels.

**Cost.** The channel's name in each `Subscribe`. Nodes with a lost epoch adopt the restored plan only once the planning worker has
started. The wire formats gain optional fields only.

**Tests.** tests/node/forwarding/test_lost_epochs.py, tests/model/test_stale_indexes.py, tests/end_to_end/test_restores.py. The last
one found an IndexError in the first version of the fix, for a snapshot that both adds and assigns a channel.
