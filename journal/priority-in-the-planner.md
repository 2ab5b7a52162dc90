# Priority in the planner

**Problem.** Admitted pairs always kept their capacity, so three shopping channels kept an emergency channel off a full trunk.

**Decision.** `priority` is the first key of the one order in which every stage takes channels. That settles a first plan and a lower capacity. A join or
a repair also meets channels that are not being planned, so `routing/preemption.py` runs a trial: it removes the least valuable channels of every full
resource, serves the waiting ones, and admits the removed ones again. The trial is undone if it serves nothing more.

| option | why not |
| --- | --- |
| Remove channels only from the bottleneck that the refusal names | That is on the fastest path, which higher priorities may fill while another path has lower ones. |
| First move other channels, and preempt only if that fails | The moves take up to 1.2 s, and the viewer is refused after 1.65 s. A preempted channel still gets any free route in the same epoch. |
| Let every refusal for capacity end running streams | A join that nodes admitted into headroom would end because of a race with the planner. |

These were rejected by reasoning, not built.

The refusal of a preempted pair has its own resource codes, which need no new field in the stored plan, and survive a change of leader. Real routes omit those
pairs. Otherwise the comparison would return the capacity to them until their streams have ended.

**Result.** On virtual time, the emergency channel is live within 1.5 s on its first request, one shopping channel ends 1.7 s after that request, and the other
two miss no frame. With equal priorities the stage finds no candidate, and plans are as before.
