# A3: a stuck move refuses joins

Found by an independent tester (a model).

**Symptom.** The second viewer of a half-empty network was refused indefinitely, and `status` was healthy.

**Cause.** Nodes admit a join along the standby plane, which the planner did not know. It planned another route without capacity
for both. The unused link took all free capacity, and the move could never finish.

**Fix.** Nodes report each parent that is not the primary one, and each unserved channel, so the planner can derive the real
routes. While a pair or a link waits for capacity, it counts the unplanned branches as overlaps. If a resource is then overfull,
the channels with unstarted branches on it return to their real routes, and are extended from there. Abandoned moves are repeated
in rounds as far as they fit. Real routes above a lowered capacity end after 3 s if their moves cannot finish.

**Failed attempts.** Comparing only when a viewer waited left a stuck move in place until its stream grew. Dropping the overlaps
that do not fit before the congestion relief let the relief plan the same move again.

**Result.** `python -m tests.support.forwarding.convergence` plays random joins on thin networks. With 679ea37, 16 of 100 seeds
had a planned pair that stayed blocked, and 9 a served pair that was refused. With the fix, none of 240 new seeds had either.

**Cost.** Two optional report fields. A comparison covers at most 500,000 routes, so a large network resolves its conflicts over
several epochs. A channel that stays on a standby has less failure protection.

**Test.** `tests/planning/test_reconciliation.py::test_move_without_egress_for_its_overlap_blocks_no_join`
