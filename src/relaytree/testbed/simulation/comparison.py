"""Simulates a scenario under each policy of `baselines`, at the settings that suit the scenario best."""

import dataclasses
import multiprocessing
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, as_completed

import msgspec

from relaytree.model.plan import create_empty_plan
from relaytree.model.scenario import Scenario
from relaytree.planning.bill import compute_bill
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.planning.settings import PlannerSettings
from relaytree.testbed.simulation.baselines import POLICY_NAMES, Variant, create_variants
from relaytree.testbed.simulation.origins import Origins
from relaytree.testbed.simulation.report import SimulationReport
from relaytree.testbed.simulation.simulator import SimulationSettings, Simulator
from relaytree.testbed.simulation.snapshot import compute_first_plan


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
    policies: list[PolicyResult]  # In the order of POLICY_NAMES, which begins with the product.
    cheapest_policy: str  # Among those with the fewest refusals, because a refusal lowers the bill.


def compare_policies(
    scenario: Scenario,
    settings: SimulationSettings,
    planner_settings: PlannerSettings,
    process_count: int,
    report_progress: Callable[[int], None],
) -> Comparison:
    """Call `report_progress` with the number of finished policies."""
    compile_kernels()  # Once, into the cache from which the workers load.
    report_progress(0)
    with ProcessPoolExecutor(min(process_count, len(POLICY_NAMES)), multiprocessing.get_context("spawn")) as executor:
        futures = [
            executor.submit(evaluate_policy, scenario, name, settings, planner_settings) for name in POLICY_NAMES
        ]
        for finished_count, _ in enumerate(as_completed(futures), 1):
            report_progress(finished_count)
    policies = [future.result() for future in futures]
    cheapest = min(policies, key=lambda policy: (policy.simulation.refusal_count, policy.simulation.bill.total))
    return Comparison(policies, cheapest.name)


def evaluate_policy(
    scenario: Scenario, name: str, settings: SimulationSettings, planner_settings: PlannerSettings
) -> PolicyResult:
    """Simulate the variant whose first plan refuses the fewest pairs, and among those has the lowest bill."""

    def create_engine(variant: Variant) -> PlanningEngine:
        variant_settings = dataclasses.replace(planner_settings, **variant.settings)
        return PlanningEngine(create_empty_plan(scenario.topology), variant_settings, variant.strategy)

    variants, demand, trials = create_variants(scenario, name), scenario.get_demand_at(0.0), []
    descriptors = Origins(scenario.topology.channels, settings.video, settings.stream_age_s).pop_descriptors()
    for variant in variants:
        result = compute_first_plan(create_engine(variant), demand, descriptors)
        bill, counts = compute_bill(scenario.topology, result.plan.links), result.statistics
        trials.append(Trial(variant.description, counts.refused_pair_count, counts.unprotected_pair_count, bill.total))
    _, best = min(zip(trials, variants, strict=True), key=lambda pair: (pair[0].refused_pair_count, pair[0].bill))
    return PolicyResult(
        name, best.description, trials, Simulator(scenario, create_engine(best), settings).run_scenario()
    )
