"""`relaytree compare`."""

import os
from typing import Annotated

import typer
from rich import box
from rich.console import Console
from rich.table import Column, Table

from relaytree.cli.scenario_options import (
    HopMarginOption,
    OutputOption,
    ProtectionOption,
    StreamAgeOption,
    prepare_output,
    resolve_duration_s,
    write_output,
)
from relaytree.cli.testbed_options import Duration, ScenarioArgument, Seed, Steering
from relaytree.cli.video_options import (
    FrameTracesOption,
    VideoOption,
    create_video_settings,
)
from relaytree.planning.settings import DEDICATED_HOST_HOP_MARGIN_MS, PlannerSettings, Protection
from relaytree.testbed.bill_model.baselines import list_policy_names
from relaytree.testbed.bill_model.billing import PEAK_WINDOW_S, TRUNK_STEP_MBPS
from relaytree.testbed.bill_model.comparison import Comparison, compare_policies
from relaytree.testbed.bill_model.simulator import SimulationSettings
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.html_reports import render_comparison_report
from relaytree.testbed.progress import Progress
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S

_TABLE_WIDTH = 120


def command(
    scenario: ScenarioArgument,
    output: OutputOption = None,
    duration: Duration = None,
    video: VideoOption = None,
    frame_traces: FrameTracesOption = None,
    steering: Steering = False,
    stream_age: StreamAgeOption = DEFAULT_STREAM_AGE_S,
    hop_margin_ms: HopMarginOption = DEDICATED_HOST_HOP_MARGIN_MS,
    protection: ProtectionOption = Protection.EDGE,
    jobs: Annotated[
        int | None, typer.Option(min=1, help="Policies to simulate at once.", show_default="one per CPU")
    ] = None,
    seed: Seed = 1,
) -> None:
    """Simulate the planner and the baselines under the same sizing and headroom rules, and print their bills."""
    video_settings = create_video_settings(video, frame_traces, seed)
    planner_settings = PlannerSettings(protection=protection, hop_margin_ms=hop_margin_ms)
    with Progress() as progress:
        progress.show_status("Loading the scenario")
        loaded_scenario = load_scenario(scenario, seed)
        duration_s = resolve_duration_s(loaded_scenario, duration)
        settings = SimulationSettings(
            duration_s, delay_check_count=1, video=video_settings, stream_age_s=stream_age, is_steered=steering
        )
        prepare_output(output)
        progress.show_status("Loading the planner; the first run compiles it")
        policy_count = len(list_policy_names(steering))
        comparison = compare_policies(
            loaded_scenario,
            settings,
            planner_settings,
            jobs or len(os.sched_getaffinity(0)),
            lambda count: progress.show_status(f"Simulating: {count} of {policy_count} policies done"),
        )
    write_output(output, comparison, render_comparison_report(comparison, loaded_scenario.name, video_settings))
    _print_tables(comparison)


def _create_table(*headers: str) -> Table:
    return Table("policy", *(Column(header, justify="right") for header in headers), box=box.SIMPLE_HEAD)


def _print_tables(comparison: Comparison) -> None:
    product = comparison.policies[0].simulation
    cost_format = ",.0f" if product.bill.total >= 1000 else ".2f"
    totals = _create_table(
        "settings", "bill", "/ bound", f"at {PEAK_WINDOW_S:.0f} s maximum", "refused", "unprotected", "late"
    )
    splits = _create_table("origin", "trunk", "local", *product.bill_components)
    orders = _create_table("trunks", f"bill in {TRUNK_STEP_MBPS:,} Mbit/s steps", "reservation changes per minute")
    for policy in comparison.policies:
        report, bill = policy.simulation, policy.simulation.bill
        totals.add_row(
            *(policy.name, policy.settings, format(bill.total, cost_format), f"{report.bill_ratio:.3f}"),
            format(report.peak_bill, cost_format),
            *(f"{count:,}" for count in (report.refusal_count, report.max_unprotected_pair_count)),
            f"{report.late_pair_count:,}" if report.delay_checks else "-",
        )
        costs = bill.origin, bill.trunk, bill.local, *report.bill_components.values()
        splits.add_row(policy.name, *(format(cost, cost_format) for cost in costs))
        stepped_bill, change_rate = format(report.stepped_bill, cost_format), report.reservation_changes_per_minute
        orders.add_row(policy.name, f"{report.trunk_count:,}", stepped_bill, f"{change_rate:,.0f}")
    bound = product.reference_bound
    console = Console(highlight=False, width=_TABLE_WIDTH)
    console.print(f"Monthly bills averaged over {product.duration_s:.0f} s; {product.bound_name} {bound:{cost_format}}")
    console.print(totals, splits, orders)
    console.print(f"The cheapest policy with the fewest refusals is {comparison.cheapest_policy}")
