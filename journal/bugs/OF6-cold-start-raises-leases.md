# OF6: a cold start raised leases for a year

**Finder.** An independent tester (a model).

**Symptom.** A simulated start of an ordered day on a backbone of 28 sites raised 21 of 32 leases, 61% above the order.

**Cause.** The new streams' guesses were suspected, but the same start with old streams still cost 56% more. A trace of each rise showed three causes.

1. The forecast extends a growth by 20 s, and the deputies' spare doubles that. A trunk with 94 Mbit/s of traffic had 332 of such headroom, just before the growth ended.
2. With all viewers present, the guesses alone cost 32% more.
3. New descriptors rearrange the relays, and those moves hold both branches on one trunk.

**Fix.** Only on trunks with a term, because a rise without one is billed for 120 s.

1. During a growth, the join headroom and the deputies' spare are sized twice. The steady result is promised, and each epoch adds as much of the rest as the lease has free after temporary rate.
   Cutting the classes in their order instead would give the deputies and bypasses nothing.
2. If a lease would rise while guesses are adopted, the planner sizes the [minimum descriptors](../minimum-descriptors.md), which decide the lease. It then adopts the largest of 100, 75, 50, 25 and 0% of each guess's excess
   that fits, and tries the whole guess at each full plan. All new streams get one share, because any channel can need a trunk's spare or join headroom. `simulate` now runs the minimum meters if a trunk has a term.
3. For the moves of surges and full plans, the free part of a lease is its capacity. That alone took the third start below from 1.06, 1.27 and 1.34 to its result.
   Checking only the trunks that a new tree adds changed nothing.

Never adopting a guess was rejected, because new streams would lose it on half-empty leases too. Ordering for the guesses would cost their 32% permanently.

Leases over the order after 120 s with frames, for three backbones.

| start | before | after |
| --- | --- | --- |
| the audience arrives in 10 s | 1.61, 1.60, 1.82 | 1.02, 1.00, 1.02 |
| the audience arrives in 120 s | 1.34, 1.25, 1.41 | 1.00, 1.00, 1.00 |
| all 60 streams start at once, with all viewers present | 1.43, 1.68, 1.83 | 1.03, 1.20, 1.16 |
| its late pairs, of 816 | 75, 85, 62 | 75, 398, 125 |

With the real nodes on virtual time, two random networks went from 1.47 and 1.19 to 1.00 and 1.03.

A lease without sizes then crept up in every epoch: the growth filled it, the links retained that rate, and retained rate counted as required. It no longer counts.

**Cost.** On a full lease with a term, a planner outage during a growth refuses the joins above the steady forecast, and a new stream's first busy scene is late more often.
With terms, a growth doubles the sizing of the join headroom, and an epoch that lowers guesses sizes all headroom up to six times. A network that sizes in the background scales its last sizing instead.

**Still open.** Trees that grow with the audience, and the standby trees that follow them, differ from a first plan's. On those three and 30 random networks of `tests/support/orders.py`, all with terms,
a start now costs 1.09 times the order on average instead of 1.34. Nine cost over 1.1 instead of 29. One rose from 1.55 to 1.69, because a full plan moved its standby trees to other trunks.

**Test.** `test_guess_*`, `test_measured_descriptor_*` and `test_headroom_for_a_growth_*` in `tests/planning/test_leases.py`, and `test_cold_start_stays_within_an_order_with_terms` in `tests/bill_model/test_order.py`,
whose last case is expected to fail. The two costs on a full lease are the known issues OF6A and OF6B, with expected failures in the first file.
