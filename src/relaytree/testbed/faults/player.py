"""Playing a fault schedule in real time."""

import asyncio
import time
from collections.abc import Callable, Sequence

from relaytree.model.scenario import SLOWDOWN_ACTIONS, Fault
from relaytree.testbed.faults.injector import FaultInjector
from relaytree.testbed.load.timing import sleep_until

# `kill_rollback` restores a copy of the disk from this long before the fault.
ROLLBACK_AGE_S = 10.0
# Finding `relay:busiest` queries every edge, so it begins before the fault is due.
RELAY_QUERY_LEAD_S = 0.3


async def play_faults(
    injector: FaultInjector, faults: Sequence[Fault], start_time_s: float, show_event: Callable[[str], object]
) -> None:
    """Return when every fault is applied and undone. `start_time_s` is the Unix time of the schedule's time 0."""

    async def play_fault(fault: Fault) -> None:
        due_time_s = start_time_s + fault.time_s
        if fault.action == "kill_rollback":
            await sleep_until(due_time_s - ROLLBACK_AGE_S)
            await injector.copy_planner_disks()
        await sleep_until(due_time_s - (RELAY_QUERY_LEAD_S if fault.target == "relay:busiest" else 0))
        names = await injector.resolve_target(fault.target)
        await sleep_until(due_time_s)
        injected_fault = await injector.apply_fault(
            fault.action, fault.target, names, level=fault.level, period_s=fault.period_s
        )
        is_resolved_by_role = fault.target.startswith(("relay:", "planner:"))
        description = f"{fault.action} {fault.target}" + (f" ({', '.join(names)})" if is_resolved_by_role else "")
        description += f" to {fault.level:.0%}" if fault.action in SLOWDOWN_ACTIONS else ""
        show_event(f"{injected_fault.start_time_s - start_time_s:6.1f} s  {description}")
        if fault.duration_s is not None:
            await sleep_until(injected_fault.start_time_s + fault.duration_s)
            await injector.undo_fault(injected_fault)
            show_event(f"{time.time() - start_time_s:6.1f} s  end of {description}")

    await asyncio.gather(*map(play_fault, faults))
