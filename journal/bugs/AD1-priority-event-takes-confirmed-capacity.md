# AD1: an event of a higher priority silently took a confirmed event's capacity

Found by an independent tester (a model).

**Symptom.** Two events were confirmed on capacity for one, and the first one's audience was refused. On a full trunk, an event of a higher priority was confirmed without a reserved branch.

**Cause.** The estimate stands one viewer in for each reserved branch. Those viewers preempted, which a reservation never does, and only the new event's refusals were read.

**Fix.** Nothing preempts in that estimate. If a new event lacks capacity, it is estimated again before the simultaneous events of lower priorities. Their edges that then do not fit become unconfirmed, and
`event add` names them and exits 1. Where viewers without an event preempt a reserved branch, the plan lists it in `preempted_event_pairs`, and `event list` counts it as unconfirmed until it returns.

| other option, not built | why not |
| --- | --- |
| exempt confirmed edges from preemption | An idle reservation, weeks ahead, would keep out a higher priority. |
| take an event's branches last | It ends real viewers to keep an idle branch. |
| refuse the later event | Its audience would still preempt the earlier one, so neither would be confirmed. |

**Cost.** Up to two more estimates in `event add`, only beside a simultaneous event of a lower priority. Directives have one more optional field.

**Tests.** The last three of `tests/controller/test_event_confirmations.py`, and the last of `tests/end_to_end/test_event_capacity.py`.
