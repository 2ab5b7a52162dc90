"""What-if planning. It runs in a process of its own, so that it never delays a repair."""

import os
import time
from dataclasses import dataclass

import msgspec

from relaytree.controller.report_table import Demand
from relaytree.controller.worker import WorkerState
from relaytree.controller.worker_process import start_worker
from relaytree.model.plan import Plan
from relaytree.model.topology import Topology
from relaytree.planning.bill import Bill, compute_bill
from relaytree.planning.result import PlanResult
from relaytree.planning.settings import PlannerSettings

# After the second full plan, the overlap of the change's moves has expired and the unused reservations are released.
_FULL_PLAN_COUNT = 2
_NICENESS = 5


@dataclass(frozen=True)
class Change:
    topology: Topology | None = None
    added_demand: Demand | None = None


class Outcome(msgspec.Struct, frozen=True):
    bill: Bill
    refused_pair_count: int
    unprotected_pair_count: int


class Preview(msgspec.Struct, frozen=True):
    """Both outcomes start from the saved plan and the current demand, so they differ by the change alone."""

    before: Outcome
    after: Outcome


async def estimate_change(
    plan: Plan, demand: Demand, change: Change, settings: PlannerSettings
) -> tuple[Preview, Plan]:
    """Return the preview, and the plan that would follow the change."""
    async with start_worker() as worker:
        return await worker.call(_estimate_in_worker, plan, demand, change, settings)


def _estimate_in_worker(
    _state: WorkerState, plan: Plan, demand: Demand, change: Change, settings: PlannerSettings
) -> tuple[Preview, Plan]:
    os.nice(_NICENESS)
    start_time_s = time.time()
    before = _describe_outcome(_plan_until_settled(plan, demand, Change(), settings, start_time_s))
    after = _plan_until_settled(plan, demand, change, settings, start_time_s)
    return Preview(before, _describe_outcome(after)), after.plan


def _plan_until_settled(
    plan: Plan, demand: Demand, change: Change, settings: PlannerSettings, now_s: float
) -> PlanResult:
    """Run the engine in virtual time, with nodes that acknowledge every epoch at once."""
    from relaytree.planning.engine import PlanningEngine  # It loads numba, which would delay a replica's start.

    engine = PlanningEngine(plan, settings)
    engine.update_demand(*demand)
    engine.acknowledge_epoch(plan.epoch)
    engine.compute_plan(now_s)
    if change.topology is not None:
        engine.set_topology(change.topology)
    if change.added_demand is not None:
        engine.update_demand(*change.added_demand)
    full_plan_count = 0
    while full_plan_count < _FULL_PLAN_COUNT:
        engine.acknowledge_epoch(engine.plan.epoch)
        now_s = max(now_s, engine.get_deadline_s())
        result = engine.compute_plan(now_s)
        full_plan_count += result is not None and result.statistics.is_full
    engine.acknowledge_epoch(engine.plan.epoch)
    engine.request_epoch()
    result = engine.compute_plan(now_s)
    assert result is not None, "a requested epoch is due at once"
    return result


def _describe_outcome(result: PlanResult) -> Outcome:
    bill = compute_bill(result.plan.topology, result.plan.links)
    return Outcome(bill, len(result.plan.refusals), int(result.statistics.unprotected_pair_count))
