"""`relaytree simulate`."""

import math
from functools import partial
from typing import Annotated

import typer

from relaytree.cli.scenario_options import (
    HopMarginOption,
    NodeDelayOption,
    OutputOption,
    ProtectionOption,
    StreamAgeOption,
    WarmUpOption,
    format_bill,
    prepare_output,
    resolve_duration_s,
    write_output,
)
from relaytree.cli.testbed_options import AlignedKeyframes, Duration, ScenarioArgument, Seed, Steering
from relaytree.cli.video_options import (
    BitrateFactorOption,
    ChannelsPerFeedOption,
    CorrelationStartOption,
    FrameTracesOption,
    VideoOption,
    create_video_settings,
)
from relaytree.model.errors import OperationError
from relaytree.planning.bill import format_leases
from relaytree.planning.engine import PlanningEngine, compile_kernels
from relaytree.planning.settings import DEDICATED_HOST_HOP_MARGIN_MS, PlannerSettings, Protection
from relaytree.testbed.bill_model.billing import PEAK_WINDOW_S, TRUNK_STEP_MBPS
from relaytree.testbed.bill_model.report import SimulationReport
from relaytree.testbed.bill_model.simulator import SimulationSettings, simulate_scenario
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.html_reports import render_simulation_report
from relaytree.testbed.progress import Progress
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S

_PRINTED_LINK_COUNT = 3


def command(
    scenario: ScenarioArgument,
    output: OutputOption = None,
    duration: Duration = None,
    video: VideoOption = None,
    frame_traces: FrameTracesOption = None,
    steering: Steering = False,
    stream_age: StreamAgeOption = DEFAULT_STREAM_AGE_S,
    warm_up: WarmUpOption = 0.0,
    hop_margin_ms: HopMarginOption = DEDICATED_HOST_HOP_MARGIN_MS,
    protection: ProtectionOption = Protection.EDGE,
    outage_start: Annotated[float | None, typer.Option(min=0, help="Stop the planner at this time.")] = None,
    outage_duration: Annotated[float, typer.Option(min=0, help="Seconds until the planner resumes.")] = 30.0,
    delay_checks: Annotated[
        int, typer.Option(min=0, max=100_000, help="Number of intervals whose delays are reported; 0 sends no frames.")
    ] = 2,
    aligned_keyframes: AlignedKeyframes = False,
    channels_per_feed: ChannelsPerFeedOption = 1,
    correlation_start: CorrelationStartOption = None,
    bitrate_factor: BitrateFactorOption = 1.0,
    node_delay_ms: NodeDelayOption = 0.0,
    seed: Seed = 1,
) -> None:
    """Play the demand in virtual time through the real forecast, planner and admission code."""
    video_settings = create_video_settings(
        video, frame_traces, seed, aligned_keyframes, channels_per_feed, correlation_start, bitrate_factor
    )
    planner_settings = PlannerSettings(protection=protection, hop_margin_ms=hop_margin_ms)
    with Progress() as progress:
        progress.show_status("Loading the scenario")
        loaded_scenario = load_scenario(scenario, seed)
        duration_s = resolve_duration_s(loaded_scenario, duration)
        prepare_output(output)
        outage_start_s = math.inf if outage_start is None else outage_start
        settings = SimulationSettings(
            duration_s,
            outage_start_s,
            outage_duration,
            delay_checks,
            video_settings,
            stream_age,
            node_delay_ms / 1000,
            steering,
            warm_up,
        )
        progress.show_status("Planning the first epoch; the first run also compiles the planner")
        compile_kernels()
        report = simulate_scenario(
            loaded_scenario,
            settings,
            partial(PlanningEngine, settings=planner_settings),
            lambda time_s: progress.show_status(f"Simulating: {time_s:.0f} of {duration_s:.0f} s"),
        )
    write_output(output, report, render_simulation_report(report, loaded_scenario.name, video_settings))
    _print_summary(report)
    if loaded_scenario.faults:
        print(f"the scenario's {len(loaded_scenario.faults)} faults are not simulated; `relaytree run` plays them")
    if report.overloaded_link_count or report.late_pair_count:
        raise OperationError(
            f"{report.overloaded_link_count} links required more than their reservation, and "
            f"{report.late_pair_count} pairs had a p99 delay above delay_bound_ms"
        )


def _print_summary(report: SimulationReport) -> None:
    print(format_bill(report.bill, report.reference_bound, report.bound_name))
    print(", ".join(f"{name} {cost:,.2f}" for name, cost in report.bill_components.items()))
    print(f"with each link at its {PEAK_WINDOW_S:.0f} s maximum: {report.peak_bill:,.2f}")
    if report.lease_lower_bound is None:
        print(f"with {report.trunk_count:,} trunks in steps of {TRUNK_STEP_MBPS:,} Mbit/s: {report.stepped_bill:,.2f}")
    else:
        print(f"{report.lease_change_count:,} lease changes; at the end, {format_leases(report.leases)}")
    print(
        f"{report.request_count:,} requests; {report.refusal_count:,} refused; {report.blocked_join_count:,} were "
        f"blocked at first, for up to {report.max_join_wait_s:.2f} s"
    )
    print(
        f"{report.epoch_count:,} epochs moved {report.moved_branch_count:,} branches, and changed "
        f"{report.reservation_changes_per_minute:,.0f} reservations per minute"
    )
    print(f"up to {report.max_unprotected_pair_count:,} pairs without failure protection")
    if report.outage is not None:
        print(f"planner outage: {report.outage.served_join_count:,} of {report.outage.join_count:,} joins served")
        print(f"pairs that one edge's failure would end after the outage: {report.outage.unrepaired_pair_count:,}")
        print(f"up to {report.max_waiting_viewer_count:,} viewers were without their channel")
    if (steering := report.steering) is not None:
        print(
            f"{steering.arrival_count:,} viewers arrived; {steering.repeated_redirect_count:,} were redirected more "
            f"than once, and {steering.refused_viewer_count:,} found no edge with viewer capacity"
        )
    if report.delay_checks:
        print(f"worst frame delay {report.worst_delay_ms:.0f} ms; {report.late_pair_count:,} pairs late at p99")
        print(
            f"nodes raised {report.floor_raise_count:,} link floors and {report.rate_request_count:,} rate requests; "
            f"{report.policed_frame_count:,} frames exceeded their channel's envelope"
        )
    else:
        print("delays were not measured, because no frame was delivered")
    if report.last_late_frame_s is not None:
        print(f"{report.late_frame_pair_count:,} pairs had a late frame, the last at {report.last_late_frame_s:g} s")
        for wait in report.longest_waits[:_PRINTED_LINK_COUNT]:
            print(
                f"  {wait.source}/{wait.target} queued for {wait.wait_ms:.0f} ms at {wait.time_s:g} s: "
                f"{wait.channel_count} channels of {wait.mean_mbps:g} Mbit/s, shaped to {wait.rate_mbps:g}"
            )
    for link in report.overloads[:_PRINTED_LINK_COUNT]:
        rates = f"required {link.required_mbps:g} Mbit/s and had {link.reserved_mbps:g}"
        print(f"{link.source}/{link.target} {rates} at {link.time_s:g} s")
    print(f"simulated {report.duration_s:.0f} s in {report.wall_time_s:.0f} s")
