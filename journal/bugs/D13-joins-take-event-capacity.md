# D13: earlier joins took a confirmed event's capacity

**Found** while fixing D9. A viewer who joined over 60 s before an event kept the trunk, and the event got 503. A later one started in the idle
reservation and got `end` after about 4 s.

**Cause.** Nothing held the capacity before the lead time, and a link's join limit included the event's branch.

A viewer may stay indefinitely and must not be ended, so any fix has to refuse such a join from the confirmation on.

| option | result |
| --- | --- |
| Reserve from the confirmation | Not built: it bills every event for weeks, also on an empty network. |
| Hold capacity without a reservation, like floors | Not built: repairs and descriptor changes release floors to waiting pairs, and the held rate depends on the event channel's own viewers. |
| **Chosen:** reserve early only while a resource is scarce | The branches are ordinary ones, so repairs, new leaders and `apply` keep them. |

**Fix.** `planning/event_capacity.py`. A step whose joins make a resource scarce is undone and repeated after the events, which get capacity by start
time. Join limits on scarce resources exclude idle event branches, and nodes exempt event channels from join limits.

**Cost.** On a scarce network an event is billed early, and each pending one holds its own capacity. Until then, each planning step copies the rows of
its changed channels. Directives have the optional field `are_events_early`, and node updates `event_channels`.

## Successive events

Two were confirmed on capacity for one, and viewers who outlasted the first blocked the second. No plan can serve the second without ending them, so
the confirmation was the error.

**Fix.** `event add` estimates an event beside all pending ones. An edge that only an event of another period, or a drain, refuses is named and
stays in the event as *unconfirmed*: it gets what the confirmed edges leave, before any waiting viewer.

The test on real processes showed a second cause. Nodes exempted an event's channel from every join limit, so its viewer at another edge took the idle
reservation of a different event. With events of several channels, the exemption now covers only the branches to confirmed edges.

**Cost.** `event add` exits 1 for the second of such events. If the later one was confirmed first, it holds the capacity and the earlier one's viewers
are refused. The first viewer of an unconfirmed edge can wait for an epoch. Events have the optional field `unconfirmed_edges`, and node updates
`event_targets`. Events that an earlier release confirmed keep their order by start time.

The expected failure asked the planner to serve both events, which is impossible. Tests of the answer and of the order replace it.

**Tests.** tests/planning/test_event_priority.py, tests/node/forwarding/test_event_reservation.py, tests/end_to_end/test_event_capacity.py.
