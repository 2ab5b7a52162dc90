# Operator answers that were wrong

## A lower capacity

After `apply` lowered a trunk to 10 Mbit/s, 22 stayed reserved. The planner refused the pairs, but a refusal never ended an
admitted stream, so the sender kept promising its excess. A removed trunk had no price, so its 20 Mbit/s were free.

| option | outcome |
| --- | --- |
| Cut the reservations in the epoch of the change | Rejected: until the sender adopts it, it exceeds the latest saved epoch. |
| Let every refusal end streams | Rejected: a false verdict, or a join that races an epoch, would end admitted viewers. |
| Two saves from the HTTP handler | Rejected: a failover between them leaves half a change. |
| **Chosen:** the engine plans for the new topology, and epochs keep the old capacities until the reservations fit | The reproducer ends with 10.0 and 0 Mbit/s. The pending part is in the plan, so a new leader completes it. Only meanwhile do refusals end streams. |

The planner's other memory, slow resources and a lost origin's trees, is now saved with the plan too. `apply` and a
failover both build a planner from the saved plan, so one fix covers both.

## Previews

Two runs of a randomized search differ by more than a small change costs, so a price rise could show a saving. Running the
baseline to convergence would add several full plans, and leave the noise. Instead, every plan that the changed run finds is
also offered to the baseline: repriced if it fits the old topology, and with the change reverted and no moves. A price rise or
an event then cannot show a saving.

## The overall state

The dashboard, `status` and the alerts each had their own idea of health. They now share one list of problems.
`RelaytreeReplicaDown` compared the count of planners with its maximum of one day, and so forgot a long outage; each planner
now reports its configured peers. Origins report their publishers. Viewers leave a silent channel, so it keeps its last
audience for 5 minutes.

## Clocks

The engine ran on a wall clock that could only advance, so a corrected step left it ahead of every event. It now runs on the
monotonic clock, with the current offset for events. A new leader bills the failover from when it received the last entry. That
time is also in a small file, with the boot's identifier, so an outage of all planners is measured on the monotonic clock too. After
a reboot the machine's own wall clock is all that is left. Only a restore, or a lost file, compares two machines' wall clocks.
