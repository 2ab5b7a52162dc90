# H3: replicas whose fsync hangs counted as healthy

**Found by** two independent testers (models): `status` showed three healthy replicas while no epoch could be saved.

**Cause.** Health counted heartbeats, which do not wait for the disk.

**Fix.** A replica whose write has taken 2 s says so in its heartbeat replies and in `/readyz`, stands for no election, and as leader yields to a
majority that works. An idle replica writes its header every 5 s, so the state is true before an operator restarts another replica.
Rejected: leaving the cluster as after an I/O error. A slow disk would then never catch up.

**Cost.** One fsync every 5 s on an idle replica.

**Test.** `test_idle_replica_whose_sync_blocks_is_unavailable_and_does_not_lead` in tests/consensus/test_service.py.
