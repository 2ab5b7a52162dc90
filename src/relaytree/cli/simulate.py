"""`relaytree simulate`."""

import math
from typing import Annotated

import typer

from relaytree.cli.scenario_options import (
    OutputOption,
    ProtectionOption,
    format_bill,
    prepare_output,
    resolve_duration_s,
    write_output,
)
from relaytree.cli.testbed_options import Duration, ScenarioArgument, Seed
from relaytree.model.errors import OperationError
from relaytree.model.plan import create_empty_plan
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.planning.settings import PlannerSettings, Protection
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.html_reports import render_simulation_report
from relaytree.testbed.progress import Progress
from relaytree.testbed.simulation.billing import PEAK_WINDOW_S
from relaytree.testbed.simulation.report import SimulationReport
from relaytree.testbed.simulation.simulator import SimulationSettings, Simulator


def command(
    scenario: ScenarioArgument,
    output: OutputOption = None,
    duration: Duration = None,
    protection: ProtectionOption = Protection.EDGE,
    outage_start: Annotated[float | None, typer.Option(min=0, help="Stop the planner at this time.")] = None,
    outage_duration: Annotated[float, typer.Option(min=0, help="Seconds until the planner resumes.")] = 30.0,
    delay_checks: Annotated[int, typer.Option(min=0, help="Number of frame-level delay checks.")] = 2,
    aligned_keyframes: Annotated[bool, typer.Option(help="The origins report aligned keyframes.")] = False,
    seed: Seed = 1,
) -> None:
    """Play the demand in virtual time through the real forecast, planner and admission code."""
    with Progress() as progress:
        progress.show_status("Loading the scenario")
        loaded_scenario = load_scenario(scenario, seed)
        duration_s = resolve_duration_s(loaded_scenario, duration)
        prepare_output(output)
        outage_start_s = math.inf if outage_start is None else outage_start
        settings = SimulationSettings(duration_s, outage_start_s, outage_duration, delay_checks, seed)
        progress.show_status("Planning the first epoch; the first run also compiles the planner")
        compile_kernels()
        engine = PlanningEngine(create_empty_plan(loaded_scenario.topology), PlannerSettings(protection=protection))
        report = Simulator(loaded_scenario, engine, settings).run_scenario(
            lambda time_s: progress.show_status(f"Simulating: {time_s:.0f} of {duration_s:.0f} s")
        )
    write_output(output, report, render_simulation_report(report))
    _print_summary(report)
    if loaded_scenario.faults:
        print(f"the scenario's {len(loaded_scenario.faults)} faults are not simulated; `relaytree run` plays them")
    if report.overloaded_link_count or report.late_pair_count:
        raise OperationError(
            f"{report.overloaded_link_count} links required more than their reservation, and "
            f"{report.late_pair_count} pairs exceeded delay_bound_ms with random keyframe phases"
        )


def _print_summary(report: SimulationReport) -> None:
    print(format_bill(report.bill, report.lower_bound))
    print(", ".join(f"{name} {cost:,.2f}" for name, cost in report.bill_components.items()))
    print(f"with each link at its {PEAK_WINDOW_S:.0f} s maximum: {report.peak_bill:,.2f}")
    print(
        f"{report.request_count:,} requests; {report.refusal_count:,} refused; {report.blocked_join_count:,} were "
        f"blocked at first, for up to {report.max_join_wait_s:.2f} s"
    )
    print(f"{report.epoch_count:,} epochs moved {report.moved_branch_count:,} branches")
    if report.outage is not None:
        print(f"planner outage: {report.outage.served_join_count:,} of {report.outage.join_count:,} joins served")
    for check in report.delay_checks:
        summaries = {
            "random keyframes": check.random_keyframes,
            "aligned keyframes": check.aligned_keyframes,
            "busy machine": check.busy_machine,
        }
        values = (f"{name} {each.worst_ms:.0f} ms ({each.late_pair_count:,} late)" for name, each in summaries.items())
        print(f"worst p99 delay at {check.time_s:.0f} s: {', '.join(values)}")
    print(f"simulated {report.duration_s:.0f} s in {report.wall_time_s:.0f} s")
