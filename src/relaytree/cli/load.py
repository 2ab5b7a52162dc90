"""`relaytree load`."""

import asyncio
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from relaytree.cli.process_options import ConfigDirectory
from relaytree.cli.scenario_options import resolve_duration_s
from relaytree.cli.testbed_options import (
    AlignedKeyframes,
    ChannelShare,
    Duration,
    FrameRateScale,
    FrameSizeScale,
    HlsShare,
    ScenarioArgument,
    Seed,
    Steering,
    WarmUp,
)
from relaytree.cli.video_options import (
    BitrateFactorOption,
    ChannelsPerFeedOption,
    CorrelationStartOption,
    FrameTracesOption,
    VideoOption,
    create_video_settings,
)
from relaytree.model.errors import InputError
from relaytree.runtime.config import load_config, load_tokens
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.history.manifest import (
    DEFAULT_WARM_UP_S,
    LoadSettings,
    RunManifest,
    create_run_directory,
    write_manifest,
)
from relaytree.testbed.load.launcher import start_load
from relaytree.testbed.progress import Progress


def command(
    scenario: ScenarioArgument,
    config_directory: ConfigDirectory,
    output_directory: Annotated[Path, typer.Option(file_okay=False, help="Receives this machine's histories.")],
    nodes: Annotated[
        list[str], typer.Option("--node", metavar="NAME=URL", help="An origin or edge to load. Repeat for each.")
    ],
    start_time: Annotated[float, typer.Option(help="The Unix time of scenario time 0; the same on all machines.")],
    duration: Duration = None,
    clock_offset_ms: Annotated[
        float, typer.Option(min=0, help="The largest difference between two machines' clocks.")
    ] = 0.0,
    seed: Seed = 1,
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
    warm_up: WarmUp = DEFAULT_WARM_UP_S,
) -> None:
    """Play the publishers and viewers of some nodes of a running cluster, and record them for `verify`."""
    video_settings = create_video_settings(
        video, frame_traces, seed, aligned_keyframes, channels_per_feed, correlation_start, bitrate_factor
    )
    settings = LoadSettings(
        frame_rate_scale=frame_rate_scale,
        frame_size_scale=frame_size_scale,
        channel_share=channel_share,
        hls_share=hls_share,
        warm_up_s=warm_up,
        is_steered=steering,
        **msgspec.structs.asdict(video_settings),
    )
    loaded_scenario = load_scenario(scenario, seed)
    duration_s = resolve_duration_s(loaded_scenario, duration)
    if not 0 < duration_s < float("inf"):
        raise InputError(f"the duration is {duration_s:g} s; give a positive, finite --duration")
    node_urls = _parse_node_urls(nodes, {node.name for node in loaded_scenario.topology.nodes})
    config, tokens = load_config(config_directory), load_tokens(config_directory)
    manifest = RunManifest(
        start_time,
        start_time + duration_s,
        {planner.name: planner.site for planner in config.planners},
        settings,
        has_link_records=False,
        clock_offset_s=clock_offset_ms / 1000,
        scenario_name=loaded_scenario.name,
    )
    create_run_directory(output_directory, loaded_scenario)
    write_manifest(output_directory, manifest)

    async def play_load() -> None:
        async with start_load(
            output_directory,
            loaded_scenario,
            duration_s,
            node_urls,
            tokens.publish,
            tokens.view,
            settings,
            # Each node is loaded by one invocation, so its name keeps the files of all invocations apart.
            worker_prefix=min(node_urls),
            start_time_s=start_time,
            config_directory=config_directory if config.http_tls else None,
        ) as load:
            await load.wait_until_finished()

    with Progress() as progress:
        progress.show_status(f"Playing {duration_s:g} s of load on {len(node_urls)} nodes")
        asyncio.run(play_load())
    print(f"The histories are in {output_directory}")


def _parse_node_urls(arguments: list[str], node_names: set[str]) -> dict[str, str]:
    node_urls = {}
    for argument in arguments:
        name, _, url = argument.rpartition("=")
        if name not in node_names or not url.startswith(("http://", "https://")):
            raise InputError(f"--node is {argument!r}; expected NAME=http[s]://HOST:PORT with a node of the scenario")
        node_urls[name] = url.rstrip("/")
    return node_urls
