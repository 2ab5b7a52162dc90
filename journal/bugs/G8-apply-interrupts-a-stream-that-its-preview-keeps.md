# G8: `apply` interrupts a stream that its preview keeps

**Found by** an independent tester (a model), on real processes.

**Symptom.** Two lower `egress_mbps` on a nearly full ring, and a preview without ended pairs. In 10 of 11 runs, one or two of 25 streams got
`end` with `capacity`, or a gap (4 runs). With `--dry-run` none did.

**Cause.** The leader refuses the pair in the change's first epoch, which revokes its stream, and serves it again after 1.3 to 1.9 s. The
viewer gets a gap if that precedes its `end`. The estimate instead moves other channels at once, and withholds the refusal meanwhile.
Its moves use the rate of the displaced stream, which real nodes still send. The gap predates the handovers of D6 and T5: 2 of 4 runs.

**Failed attempt.** The engine withheld new refusals for capacity during the first 3 s of a topology. The stream then ended 3 s later in
5 of 6 runs, so the moves probably require the capacity that it holds. The attempt was reverted.

**Fix.** If a new topology displaces a pair, the engine returns to the old capacities, searches for routes that fit the new ones, and moves to
them make-before-break (`planning/capacity_migration.py`). Only then does it lower the capacities. The preview also names every pair that is
displaced while its refusal is withheld. The case then passed 6 of 6 runs. In 12 random changes of that ring on real processes, the preview
named exactly the interrupted streams. In 40 engine runs, those that displaced more pairs than they finally refused fell from 21 to 4.

**Cost.** Such an `apply` takes 0.8 s for each of up to 10 rounds of moves, and builds three planners instead of one. Repairs wait for each, so
a plan of over 50,000 branches does not migrate; its preview names the displaced pairs.

**Second fix.** If the search finds no routes for all pairs, a pair can be displaced and then served again. The preview names it, but it got a gap with
`upstream_failure` in 2 of 40 simulated changes. The edge now keeps the refusal as the cause of missing frames, so such a stream gets `end` with
`capacity`; none of 160 changes had a gap. Ending it at the refusal was rejected: in 6 of the 40 changes, displaced streams recover every frame.

**Limit.** The search is random, so the leader's could also fail where the estimate's succeeded; in 100 engine runs they agreed.

**Tests.** tests/planning/test_capacity_migration.py, tests/end_to_end/test_apply_on_full_ring.py.
