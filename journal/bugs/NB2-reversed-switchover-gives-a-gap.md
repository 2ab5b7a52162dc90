# NB2: a switchover that was reversed at once gave a gap without a fault

**Found by** `relaytree search`, seed 7006. A growing stream moved from origin A to B, and 0.2 s later back. Every viewer got the gap marker of a failover.

**Cause.** A's final sequence number had reached only the planner, which skipped the epoch that passes it on. B still waited for it, so it could not stop in the second switchover.
The same happened if B skipped a completing epoch.

**Fix.** A switchover repeats the number at which its predecessor's own assignment continues (`preceding_sequence`). A predecessor that still waits takes it first, as from the completing epoch,
so the [proof](../origin-switchover.md#proof) is unchanged. An origin that continues after its own last frame now keeps its buffer, because that frame can still be in flight.
Completing the first switchover in an epoch of its own was rejected: the interrupted viewers have no time for it, and B may skip it.

**Cost.** One field in a switchover. The seed's late frames (SW2, VT7) and its `end` for the grown stream remain.

**Tests.** `test_successor_that_never_got_the_final_sequence_number_*` in `tests/node/core/test_switchovers.py`, and `test_urgent_switchover_repeats_*` in `tests/model/test_origin_assignment.py`.
