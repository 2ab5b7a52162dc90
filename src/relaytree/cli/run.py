"""`relaytree run`."""

import asyncio
import dataclasses
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from relaytree.cli.scenario_options import resolve_duration_s
from relaytree.cli.testbed_options import (
    AlignedKeyframes,
    ChannelShare,
    DataTls,
    Duration,
    FrameRateScale,
    FrameSizeScale,
    HlsShare,
    PlannerCount,
    ScenarioArgument,
    Seed,
    Steering,
)
from relaytree.cli.verify import conclude_run
from relaytree.cli.video_options import (
    BitrateFactorOption,
    ChannelsPerFeedOption,
    CorrelationStartOption,
    FrameTracesOption,
    VideoOption,
    create_video_settings,
)
from relaytree.model.errors import InputError
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.cluster.provisioning import ClusterSettings
from relaytree.testbed.faults.random_schedule import DEFAULT_MEAN_INTERVAL_S, generate_faults
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.load.jobs import compute_warm_up_s
from relaytree.testbed.progress import Progress
from relaytree.testbed.report import create_report
from relaytree.testbed.run import RunSettings, record_run
from relaytree.testbed.virtual_time.conditions import Conditions
from relaytree.testbed.virtual_time.launcher import VirtualRun, run_on_virtual_time


def command(
    scenario: ScenarioArgument,
    output_directory: Annotated[Path, typer.Option(file_okay=False, help="Receives report.json and the histories.")],
    duration: Duration = None,
    faults: Annotated[bool, typer.Option(help="Play the scenario's faults.csv.")] = True,
    random_faults: Annotated[
        int | None, typer.Option(metavar="SEED", min=0, help="Play random, overlapping faults instead of faults.csv.")
    ] = None,
    fault_interval: Annotated[
        float, typer.Option(min=0.1, help="Mean seconds between random faults.")
    ] = DEFAULT_MEAN_INTERVAL_S,
    seed: Seed = 1,
    planner_count: PlannerCount = 3,
    data_tls: DataTls = False,
    steering: Steering = False,
    video: VideoOption = None,
    frame_traces: FrameTracesOption = None,
    aligned_keyframes: AlignedKeyframes = False,
    channels_per_feed: ChannelsPerFeedOption = 1,
    correlation_start: CorrelationStartOption = None,
    bitrate_factor: BitrateFactorOption = 1.0,
    frame_rate_scale: FrameRateScale = 1.0,
    frame_size_scale: FrameSizeScale = 1.0,
    channel_share: ChannelShare = 1.0,
    hls_share: HlsShare = 0.0,
    warm_up: Annotated[
        float | None,
        typer.Option(
            min=0, help="Seconds before time 0 in which the initial viewers join.", show_default="by their number"
        ),
    ] = None,
    virtual_time: Annotated[
        bool, typer.Option("--virtual-time", help="Simulate clocks and sockets. A seed always gives the same report.")
    ] = False,
    slow_start: Annotated[bool, typer.Option("--slow-start", help="On virtual time: model TCP's slow start.")] = False,
    jitter_ms: Annotated[float, typer.Option(help="On virtual time: the largest extra delay of a packet.")] = 0.0,
    clock_offset_ms: Annotated[float, typer.Option(help="On virtual time: the largest error of a wall clock.")] = 0.0,
    cpu_time_scale: Annotated[float, typer.Option(help="On virtual time: multiplies all CPU time.")] = 1.0,
    core_count: Annotated[int, typer.Option(help="On virtual time: the cores that all nodes share.")] = 0,
    message_cpu_time_us: Annotated[
        float, typer.Option(help="On virtual time: the CPU time of each link message outside the compiled path.")
    ] = 0.0,
) -> None:
    """Play a scenario's demand and faults on a local cluster, and check every promise."""
    if random_faults is not None and not faults:
        raise InputError("--random-faults and --no-faults exclude each other")
    conditions = Conditions(slow_start, jitter_ms, clock_offset_ms, cpu_time_scale, core_count, message_cpu_time_us)
    if conditions != Conditions() and not virtual_time:
        options = (
            "--slow-start, --jitter-ms, --clock-offset-ms, --cpu-time-scale, --core-count and --message-cpu-time-us"
        )
        raise InputError(f"{options} require --virtual-time")
    video_settings = create_video_settings(
        video, frame_traces, seed, aligned_keyframes, channels_per_feed, correlation_start, bitrate_factor
    )
    load_settings = LoadSettings(
        frame_rate_scale=frame_rate_scale,
        frame_size_scale=frame_size_scale,
        channel_share=channel_share,
        hls_share=hls_share,
        is_steered=steering,
        **msgspec.structs.asdict(video_settings),
    )
    cluster_settings = ClusterSettings(planner_count, data_tls=data_tls)
    with Progress() as progress:
        progress.show_status("Loading the scenario")
        loaded_scenario = load_scenario(scenario, seed)
        duration_s = resolve_duration_s(loaded_scenario, duration)
        warm_up_s = compute_warm_up_s(loaded_scenario, load_settings) if warm_up is None else warm_up
        load_settings = msgspec.structs.replace(load_settings, warm_up_s=warm_up_s)
        settings = RunSettings(duration_s, load_settings, cluster_settings)
        if random_faults is not None:
            schedule = generate_faults(loaded_scenario.topology, duration_s, random_faults, fault_interval)
        else:
            schedule = loaded_scenario.faults if faults else ()
        loaded_scenario = dataclasses.replace(loaded_scenario, faults=schedule)
        if virtual_time:
            run = VirtualRun(loaded_scenario, settings, conditions)
            report = run_on_virtual_time(run, output_directory, progress).report
        else:
            asyncio.run(record_run(loaded_scenario, output_directory, settings, progress))
            progress.show_status("Checking the histories")
            report = create_report(output_directory)
    conclude_run(report, output_directory)
