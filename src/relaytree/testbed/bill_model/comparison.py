"""Simulates a scenario under each policy of `baselines`, at the settings that suit the scenario best."""

import dataclasses
import multiprocessing
import os
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial

import msgspec

from relaytree.model.errors import InputError
from relaytree.model.plan import Plan, create_empty_plan
from relaytree.model.scenario import Scenario
from relaytree.planning.bill import compute_plan_bill
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.planning.settings import PlannerSettings
from relaytree.runtime.process_control import set_parent_death_signal
from relaytree.testbed.bill_model.baselines import Variant, create_variants, list_policy_names
from relaytree.testbed.bill_model.origins import Origins
from relaytree.testbed.bill_model.report import SimulationReport
from relaytree.testbed.bill_model.simulator import SimulationSettings, compute_steered_plan, simulate_scenario
from relaytree.testbed.bill_model.snapshot import compute_first_plan
from relaytree.testbed.bill_model.steering import add_viewer_capacities


class Trial(msgspec.Struct):
    """The plan at time 0 under one choice of a policy's parameters."""

    settings: str
    refused_pair_count: int
    unprotected_pair_count: int
    bill: float


class PolicyResult(msgspec.Struct):
    name: str
    settings: str
    trials: list[Trial]
    simulation: SimulationReport


class Comparison(msgspec.Struct):
    policies: list[PolicyResult]  # In the order of `list_policy_names`.
    cheapest_policy: str  # Among those with the fewest refusals, because a refusal lowers the bill.


def compare_policies(
    scenario: Scenario,
    settings: SimulationSettings,
    planner_settings: PlannerSettings,
    process_count: int,
    report_progress: Callable[[int], None],
) -> Comparison:
    """Call `report_progress` with the number of finished policies."""
    if not scenario.topology.channels or all(node.role != "edge" for node in scenario.topology.nodes):
        raise InputError("the scenario has no tree to compare; expected at least one channel and one edge")
    compile_kernels()  # Once, into the cache from which the workers load.
    report_progress(0)
    names = list_policy_names(settings.is_steered)
    scenario = add_viewer_capacities(scenario) if settings.is_steered else scenario
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(min(process_count, len(names)), context, _bind_to_parent, (os.getpid(),)) as executor:
        futures = [executor.submit(evaluate_policy, scenario, name, settings, planner_settings) for name in names]
        for finished_count, _ in enumerate(as_completed(futures), 1):
            report_progress(finished_count)
    policies = [future.result() for future in futures]
    cheapest = min(policies, key=lambda policy: (policy.simulation.refusal_count, policy.simulation.bill.total))
    return Comparison(policies, cheapest.name)


def _bind_to_parent(parent_pid: int) -> None:
    """End this worker with the process `parent_pid`, also if that has exited during the worker's imports."""
    set_parent_death_signal()
    if os.getppid() != parent_pid:
        os._exit(1)


def evaluate_policy(
    scenario: Scenario, name: str, settings: SimulationSettings, planner_settings: PlannerSettings
) -> PolicyResult:
    """Simulate the variant whose first plan refuses the fewest pairs, and among those has the lowest bill."""

    def create_engine(variant: Variant, plan: Plan) -> PlanningEngine:
        variant_settings = dataclasses.replace(planner_settings, **variant.settings)
        return PlanningEngine(plan, variant_settings, variant.strategy)

    variants = create_variants(scenario, name, has_variable_streams=not settings.video.is_periodic)
    demand, trials = scenario.get_demand_at(0.0), []
    descriptors = Origins(scenario.topology.channels, settings.video, settings.stream_age_s).pop_descriptors()
    for variant in variants:
        if settings.is_steered:
            result = compute_steered_plan(scenario, partial(create_engine, variant), descriptors)
        else:
            engine = create_engine(variant, create_empty_plan(scenario.topology))
            result = compute_first_plan(engine, demand, descriptors)
        bill, counts = compute_plan_bill(result.plan), result.statistics
        trials.append(Trial(variant.description, counts.refused_pair_count, counts.unprotected_pair_count, bill.total))
    _, best = min(zip(trials, variants, strict=True), key=lambda pair: (pair[0].refused_pair_count, pair[0].bill))
    return PolicyResult(
        name, best.description, trials, simulate_scenario(scenario, settings, partial(create_engine, best))
    )
