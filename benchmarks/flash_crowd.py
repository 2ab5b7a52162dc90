"""Play unannounced surges on a local cluster, check every promise, and print the time to the first frame.

    python benchmarks/flash_crowd.py OUTPUT_DIRECTORY [--scenario NAME] [--variant NAME ...] [load reduction options]

The background is the scenario's demand without its own flash crowd. A surge grows exponentially from 2,000 viewers on
an eighth of the edges to 300,000 viewers on half of them. The least popular channels surge, because the plan expects
least of them. Probes request the surging channel with `start=keyframe` at edges that do not carry it.
"""

import argparse
import asyncio
import dataclasses
import time
from pathlib import Path
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from relaytree.client import Client, RequestError
from relaytree.model.records import KEYFRAME_FLAG, RecordKind
from relaytree.model.scenario import DEMAND_DTYPE, Fault, Scenario
from relaytree.testbed.builtin_scenarios import SCENARIO_PARAMETERS, generate_scenario
from relaytree.testbed.checker.observations import Observations
from relaytree.testbed.checker.promises.delay import compute_p99, select_delay_samples
from relaytree.testbed.checker.streams import read_pairs
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.history.run import read_run_history
from relaytree.testbed.load.jobs import compute_warm_up_s
from relaytree.testbed.load.timing import sleep_until
from relaytree.testbed.progress import Progress
from relaytree.testbed.report import create_report
from relaytree.testbed.report_summary import print_summary
from relaytree.testbed.run import ActiveRun, RunSettings, record_run

INITIAL_VIEWER_COUNT, PEAK_VIEWER_COUNT = 2_000, 300_000
SURGE_START_S, PEAK_DURATION_S, TICK_S = 5.0, 12.0, 0.1
PROBE_COUNT = 50


class Variant(NamedTuple):
    ramp_s: float
    channel_count: int = 1
    is_watched_before: bool = True
    has_drop: bool = False  # All viewers leave within 2 s, in the middle of the peak.
    faults: tuple[Fault, ...] = ()  # Their times count from the peak.


VARIANTS = {
    "kick-off": Variant(90),
    "fast": Variant(10),
    "unwatched": Variant(10, is_watched_before=False),
    "several": Variant(10, channel_count=3),
    "final-whistle": Variant(10, has_drop=True),
    "failover": Variant(10, faults=(Fault(1, "kill", "relay:busiest", 6), Fault(1, "kill", "planner:leader", 6))),
    "kick-off-faults": Variant(
        90,
        faults=(
            Fault(1, "kill", "relay:busiest", 6),
            Fault(1, "kill", "planner:leader", 6),
            Fault(11, "pause", "relay:busiest", 4),
            Fault(19, "cut", "trunk:dallas/houston", 4),
            Fault(27, "isolate", "site:nashville", 4),
        ),
    ),
}


def generate_surge(variant: Variant, channel: int, edges: NDArray[Any], rng: np.random.Generator) -> NDArray[Any]:
    times_s = np.arange(0, SURGE_START_S + variant.ramp_s + PEAK_DURATION_S, TICK_S).round(1)
    ramp_fractions = ((times_s - SURGE_START_S) / variant.ramp_s).clip(0, 1)
    totals = (INITIAL_VIEWER_COUNT * (PEAK_VIEWER_COUNT / INITIAL_VIEWER_COUNT) ** ramp_fractions).astype(np.int64)
    arrivals = np.diff(totals, prepend=INITIAL_VIEWER_COUNT)
    counts = rng.multinomial(arrivals, np.full(len(edges), 1 / len(edges))).cumsum(axis=0)  # [tick, edge]
    if variant.is_watched_before:
        counts[:, : len(edges) // 4] += INITIAL_VIEWER_COUNT // (len(edges) // 4)
    if variant.has_drop:
        counts[times_s[:, None] >= times_s[-1] - PEAK_DURATION_S / 2 + rng.uniform(0, 2, len(edges))] = 0
    ticks, columns = np.nonzero(np.diff(counts, axis=0, prepend=0))
    rows = np.empty(len(ticks), DEMAND_DTYPE)
    rows["time_s"], rows["channel"], rows["edge"] = times_s[ticks], channel, edges[columns]
    rows["viewers"] = counts[ticks, columns]
    return rows


def select_background(scenario: Scenario, pair_share: float, rng: np.random.Generator) -> NDArray[Any]:
    """Return the demand of a random share of the pairs, and of at least one initial pair of each channel."""
    rows = scenario.demand
    is_kept = rng.random((len(scenario.topology.channels), len(scenario.topology.nodes))) < pair_share
    initial_rows = rng.permutation(scenario.get_demand_at(0))
    first_rows = initial_rows[np.unique(initial_rows["channel"], return_index=True)[1]]
    is_kept[first_rows["channel"], first_rows["edge"]] = True
    return rows[is_kept[rows["channel"], rows["edge"]]]


async def probe_keyframe_delay(run: ActiveRun, client: Client, channel: str, edge: str, time_s: float) -> float | None:
    """Return the seconds to the first keyframe, infinity after a refusal, or None if the edge has the channel."""
    await sleep_until(run.start_time_s + time_s)
    status = await run.cluster.fetch_status(edge)
    if status is None or channel in status["channels"]:
        return None
    start_time_s = time.monotonic()
    try:
        async with client.subscribe(run.cluster.urls[edge], channel, start_at_keyframe=True) as subscription:
            async for record in subscription:
                if record.kind == RecordKind.FRAME and record.flags & KEYFRAME_FLAG:
                    return time.monotonic() - start_time_s
    except RequestError as error:
        print(f"probe at {edge}: {error}")
    return np.inf


def print_surge_statistics(directory: Path, surge_channels: list[int], keyframe_delays_s: list[float]) -> None:
    observations = Observations(read_run_history(directory))
    surge_time_s = observations.manifest.start_time_s + SURGE_START_S
    first_frame_delays_s, earlier_delays_s, later_delays_s = [], [], []
    for pair in read_pairs(observations):
        first_stream = pair.streams[0]
        if first_stream.request.start_time_s < surge_time_s:
            samples = select_delay_samples(pair)
            earlier_delays_s.append(samples.delays_s[samples.receive_times_s < surge_time_s])
            later_delays_s.append(samples.delays_s[samples.receive_times_s >= surge_time_s])
        elif pair.channel in surge_channels:
            first_frame_delays_s.append(first_stream.first_frame_time_s - first_stream.request.start_time_s)
    for label, values_s in (
        ("first frame at an edge that the surge adds", np.array(first_frame_delays_s)),
        ("first keyframe with start=keyframe", np.array(keyframe_delays_s)),
        ("delay of earlier viewers, before the surge", np.concatenate(earlier_delays_s)),
        ("delay of earlier viewers, from the surge on", np.concatenate(later_delays_s)),
    ):
        median_ms, p99_ms = np.median(values_s) * 1000, compute_p99(values_s) * 1000
        print(f"{label:44} median {median_ms:6.0f} ms   p99 {p99_ms:6.0f} ms   n={len(values_s)}")


def run_variant(variant: Variant, directory: Path, arguments: argparse.Namespace) -> bool:
    rng = np.random.default_rng(arguments.seed)
    peak_time_s = SURGE_START_S + variant.ramp_s
    faults = tuple(
        Fault(peak_time_s + each.time_s, each.action, each.target, each.duration_s) for each in variant.faults
    )
    duration_s = max([peak_time_s + PEAK_DURATION_S, *(fault.time_s + fault.duration_s + 4 for fault in faults)])
    parameters = SCENARIO_PARAMETERS[arguments.scenario]
    # The scenario's own flash crowd begins after the end.
    parameters = dataclasses.replace(parameters, duration_s=int(duration_s), flash_start_s=duration_s + 1)
    parameters = dataclasses.replace(parameters, edge_count=arguments.edges or parameters.edge_count)
    scenario = generate_scenario(parameters, arguments.seed)
    topology = scenario.topology
    load = LoadSettings(
        frame_rate_scale=arguments.frame_rate_scale,
        frame_size_scale=arguments.frame_size_scale,
        channel_share=arguments.channel_share,
        seed=arguments.seed,
    )
    channels = list(filter(load.is_channel_played, range(len(topology.channels))))[-variant.channel_count :]
    edges = np.flatnonzero([node.role == "edge" for node in topology.nodes])
    # Whole sites surge, in a random order, so that the surge also reaches sites that did not carry the channel.
    site_ranks = rng.permutation(len(topology.sites))
    edges = edges[np.argsort([site_ranks[topology.nodes[edge].site] for edge in edges], kind="stable")]
    surge_edges, other_edges = np.array_split(edges, 2)
    background = select_background(scenario, arguments.pair_share, rng)
    surges = [generate_surge(variant, channel, surge_edges, rng) for channel in channels]
    demand = np.concatenate([background[~np.isin(background["channel"], channels)], *surges])
    scenario = Scenario(topology, demand[np.argsort(demand["time_s"], kind="stable")], faults)
    load = msgspec.structs.replace(load, warm_up_s=compute_warm_up_s(scenario, load))
    keyframe_delays_s: list[float] = []

    async def probe_edges(run: ActiveRun) -> None:
        names = [topology.nodes[edge].name for edge in rng.permutation(other_edges)[:PROBE_COUNT]]
        times_s = np.linspace(SURGE_START_S + 1, peak_time_s - 1, len(names))
        async with Client(run.cluster.tokens["view"]) as client:
            channel_name = topology.channels[channels[0]].name
            probes = (
                probe_keyframe_delay(run, client, channel_name, *each) for each in zip(names, times_s, strict=True)
            )
            keyframe_delays_s.extend(delay_s for delay_s in await asyncio.gather(*probes) if delay_s is not None)

    with Progress() as progress:
        asyncio.run(record_run(scenario, directory, RunSettings(duration_s, load), progress, probe_edges))
    report = create_report(directory)
    print_summary(report)
    print_surge_statistics(directory, channels, keyframe_delays_s)
    return report.verdict == "passed" and np.inf not in keyframe_delays_s


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--scenario", choices=("curlew-300", "curlew"), default="curlew-300")
    parser.add_argument("--edges", type=int, help="replaces the edge count of the scenario, for a small machine")
    parser.add_argument("--variant", choices=VARIANTS, action="append", help="default: all")
    parser.add_argument("--pair-share", type=float, default=1.0, help="share of the background pairs that is played")
    for name in ("--channel-share", "--frame-rate-scale", "--frame-size-scale"):
        parser.add_argument(name, type=float, default=1.0, help="as in `relaytree run`")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    results = []
    for name in arguments.variant or VARIANTS:
        print(f"== {name}", flush=True)
        results.append(run_variant(VARIANTS[name], arguments.output_directory / name, arguments))
    raise SystemExit(not all(results))


if __name__ == "__main__":
    main()
