"""What-if planning. It runs in processes of its own, so that it never delays a repair."""

import asyncio
import os
import time
from dataclasses import dataclass

import msgspec

from relaytree.controller.planner.report_table import DemandRows
from relaytree.controller.planner.worker import WorkerState
from relaytree.controller.planner.worker_process import start_worker
from relaytree.model.plan import Plan
from relaytree.model.topology import Topology
from relaytree.planning.bill import Bill, compute_bill
from relaytree.planning.result import PlanResult
from relaytree.planning.settings import PlannerSettings

# After the second full plan, the overlap of the change's moves has expired and the unused reservations are released.
_FULL_PLAN_COUNT = 2
# A join is served or refused within this time.
_JOIN_DURATION_S = 2.0
_NICENESS = 5


@dataclass(frozen=True)
class Change:
    topology: Topology | None = None
    added_demand: DemandRows | None = None


class Outcome(msgspec.Struct, frozen=True):
    bill: Bill
    refused_pair_count: int
    unprotected_pair_count: int


class Preview(msgspec.Struct, frozen=True):
    """Both outcomes start from the saved plan and the current demand, so they differ by the change alone."""

    before: Outcome
    after: Outcome


async def estimate_change(
    plan: Plan, demand: DemandRows, change: Change, settings: PlannerSettings
) -> tuple[Preview, Plan]:
    """Return the preview, and the plan that would follow the change."""
    arguments = plan, demand, settings, _FULL_PLAN_COUNT
    async with start_worker() as first_worker, start_worker() as second_worker:
        (before, _), (after, changed_plan) = await asyncio.gather(
            first_worker.call(_estimate_in_worker, Change(), *arguments),
            second_worker.call(_estimate_in_worker, change, *arguments),
        )
    return Preview(before, after), changed_plan


async def estimate_plan(plan: Plan, demand: DemandRows, change: Change, settings: PlannerSettings) -> Plan:
    """Return the plan that would answer the change at once, before any full plan."""
    async with start_worker() as worker:
        _, changed_plan = await worker.call(_estimate_in_worker, change, plan, demand, settings, 0)
    return changed_plan


def _estimate_in_worker(
    _state: WorkerState, change: Change, plan: Plan, demand: DemandRows, settings: PlannerSettings, full_plan_count: int
) -> tuple[Outcome, Plan]:
    os.nice(_NICENESS)
    result = _plan_until_settled(plan, demand, change, settings, full_plan_count)
    return _describe_outcome(result), result.plan


def _plan_until_settled(
    plan: Plan, demand: DemandRows, change: Change, settings: PlannerSettings, full_plan_count: int
) -> PlanResult:
    """Run the engine in virtual time, with nodes that acknowledge every epoch at once."""
    from relaytree.planning.engine import PlanningEngine  # It loads numba, which would delay a replica's start.

    engine, now_s = PlanningEngine(plan, settings), time.time()
    engine.update_demand(*demand)
    engine.acknowledge_epoch(plan.epoch)
    engine.compute_plan(now_s)
    if change.topology is not None:
        engine.set_topology(change.topology)
    if change.added_demand is not None:
        engine.update_demand(*change.added_demand)
    end_time_s = now_s + _JOIN_DURATION_S
    while full_plan_count > 0 or engine.get_deadline_s() <= end_time_s:
        engine.acknowledge_epoch(engine.plan.epoch)
        now_s = max(now_s, engine.get_deadline_s())
        result = engine.compute_plan(now_s)
        full_plan_count -= result is not None and result.statistics.is_full
    engine.acknowledge_epoch(engine.plan.epoch)
    engine.request_epoch()
    result = engine.compute_plan(now_s)
    assert result is not None, "a requested epoch is due at once"
    return result


def _describe_outcome(result: PlanResult) -> Outcome:
    bill = compute_bill(result.plan.topology, result.plan.links)
    return Outcome(bill, len(result.plan.refusals), int(result.statistics.unprotected_pair_count))
