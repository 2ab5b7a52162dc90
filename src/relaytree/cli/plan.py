"""`relaytree plan`."""

from collections import Counter

from relaytree.cli.scenario_options import (
    HopMarginOption,
    OutputOption,
    ProtectionOption,
    StreamAgeOption,
    format_bill,
    prepare_output,
    write_output,
)
from relaytree.cli.testbed_options import ScenarioArgument, Seed
from relaytree.cli.video_options import (
    FrameTracesOption,
    VideoOption,
    create_video_settings,
)
from relaytree.planning.bill import format_leases
from relaytree.planning.settings import DEDICATED_HOST_HOP_MARGIN_MS, PlannerSettings, Protection
from relaytree.testbed.bill_model.snapshot import create_plan_report
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.progress import Progress
from relaytree.testbed.video.settings import DEFAULT_STREAM_AGE_S


def command(
    scenario: ScenarioArgument,
    output: OutputOption = None,
    video: VideoOption = None,
    frame_traces: FrameTracesOption = None,
    stream_age: StreamAgeOption = DEFAULT_STREAM_AGE_S,
    hop_margin_ms: HopMarginOption = DEDICATED_HOST_HOP_MARGIN_MS,
    protection: ProtectionOption = Protection.EDGE,
    seed: Seed = 1,
) -> None:
    """Plan the demand at time 0 with the live planner's code and defaults."""
    video_settings = create_video_settings(video, frame_traces, seed)
    planner_settings = PlannerSettings(protection=protection, hop_margin_ms=hop_margin_ms)
    with Progress() as progress:
        progress.show_status("Loading the scenario")
        loaded_scenario = load_scenario(scenario, seed)
        prepare_output(output)
        progress.show_status("Planning; the first run also compiles the planner")
        report = create_plan_report(loaded_scenario, planner_settings, video_settings, stream_age)
    write_output(output, report)
    statistics = report.statistics
    reason_counts = Counter(reason for channel in report.channels.values() for reason in channel.refused.values())
    reasons = "".join(f", {count:,} for {reason}" for reason, count in sorted(reason_counts.items()))
    if report.leases is None or report.lease_lower_bound is None:
        print(format_bill(report.bill, report.lower_bound))
    else:
        print(format_bill(report.bill, report.lease_lower_bound, "lease lower bound"))
        print(format_leases(report.leases))
    print(f"{statistics.pair_count:,} (channel, edge) pairs; {statistics.refused_pair_count:,} refused{reasons}")
    print(f"{statistics.unprotected_pair_count:,} pairs without failure protection")
    print(f"{len(report.links):,} links, planned in {report.planning_time_s:.2f} s")
