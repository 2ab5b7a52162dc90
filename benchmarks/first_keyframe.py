"""The time from a request to the first frame, and until the viewer is live.

    python benchmarks/first_keyframe.py [SCENARIO] [--duration 300] [--mode MODE ...]

The scenario's steered demand is the background. The measured channels, its least popular, have no other viewer. A
viewer is live from its first frame that is less than 400 ms old. The modes `live`, `keyframe` and `after` (a frame 2 s
old) ask an edge directly. `watch-new` asks for a keyframe at /v1/watch of a random edge, and so does `watch-present`,
in a metro where another viewer watches.
"""

import asyncio
import contextlib
import dataclasses
import random
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
import uvloop

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from relaytree.model.topology import Channel
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.history.manifest import LoadSettings
from relaytree.testbed.progress import Progress
from relaytree.testbed.run import ActiveRun, RunSettings, record_run

MODES = ("live", "keyframe", "after", "watch-new", "watch-present")
CONCURRENT_CHANNEL_COUNT = 3
RESUME_AGE_S = 2
JOINS_PER_PRESENT_VIEWER = 5


class Results:
    def __init__(self) -> None:
        self.times_ms: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self.failure_counts: dict[str, Counter[str]] = defaultdict(Counter)


async def measure_join(
    cluster: LocalCluster, client: Client, edge: str, channel: Channel, mode: str, results: Results
) -> None:
    after = None
    if mode == "after":
        status = await cluster.fetch_status(cluster.topology.nodes[channel.origin].name, 5)
        after = status["publishers"][channel.name]["last_sequence"] - round(RESUME_AGE_S * channel.fps)
    request_time_s, first_frame_ms = time.time(), None
    options = {"start_at_keyframe": mode != "live", "is_steered": mode.startswith("watch")}
    try:
        async with client.subscribe(cluster.urls[edge], channel.name, after=after, **options) as stream:
            async for record in stream:
                elapsed_ms = (time.time() - request_time_s) * 1000
                if record.kind in (RecordKind.GAP, RecordKind.END):
                    results.failure_counts[mode][RecordKind(record.kind).name.lower()] += 1
                elif record.kind == RecordKind.FRAME:
                    first_frame_ms = first_frame_ms or elapsed_ms
                    if time.time() - record.origin_time_us / 1e6 < 0.4:
                        results.times_ms[mode].append((first_frame_ms, elapsed_ms))
                        return
    except RequestError as error:
        results.failure_counts[mode][error.refusal.reason] += 1


@contextlib.asynccontextmanager
async def watch_channel(client: Client, url: str, channel: Channel):
    """Keep `channel` in the metro of `url`, from its latest keyframe on."""

    async def discard_records() -> None:
        async for _ in client.follow_channel([url], channel.name, is_steered=True):
            pass

    task = asyncio.create_task(discard_records())
    await asyncio.sleep(channel.keyframe_interval_s + 0.5)
    yield
    task.cancel()


async def join_repeatedly(run: ActiveRun, channel: Channel, modes: list[str], results: Results) -> None:
    cluster, generator = run.cluster, random.Random(channel.name)
    edges = [node for node in cluster.topology.nodes if node.role == "edge"]

    async def join_in_site(site: int, mode: str) -> None:
        edge = generator.choice([edge for edge in edges if edge.site == site])
        await asyncio.sleep(generator.uniform(0.2, 0.8))
        await measure_join(cluster, client, edge.name, channel, mode, results)

    async with Client(cluster.tokens["view"]) as client:
        while time.time() < run.end_time_s - 10:
            edge, mode = generator.choice(edges), generator.choice(modes)
            if mode != "watch-present":
                await join_in_site(edge.site, mode)
                continue
            async with watch_channel(client, cluster.urls[edge.name], channel):
                for _ in range(JOINS_PER_PRESENT_VIEWER):
                    await join_in_site(edge.site, mode)


async def run_benchmark(scenario_name: str, modes: list[str], duration_s: float, directory: Path) -> Results:
    scenario, results = load_scenario(scenario_name), Results()
    channels = scenario.topology.channels
    is_background = scenario.demand["channel"] < len(channels) - CONCURRENT_CHANNEL_COUNT
    scenario = dataclasses.replace(scenario, demand=scenario.demand[is_background], faults=())

    async def join_channels(run: ActiveRun) -> None:
        await asyncio.gather(
            *(join_repeatedly(run, each, modes, results) for each in channels[-CONCURRENT_CHANNEL_COUNT:])
        )

    with Progress() as progress:
        await record_run(
            scenario, directory, RunSettings(duration_s, LoadSettings(is_steered=True)), progress, join_channels
        )
    return results


def main(
    scenario: Annotated[str, typer.Argument()] = "curlew-24",
    duration: Annotated[float, typer.Option(help="In seconds.")] = 300,
    modes: Annotated[list[str] | None, typer.Option("--mode", help=", ".join(MODES), show_default="all")] = None,
) -> None:
    with tempfile.TemporaryDirectory() as directory:
        results = uvloop.run(run_benchmark(scenario, modes or list(MODES), duration, Path(directory)))
    for mode, times_ms in sorted(results.times_ms.items()):
        first_ms, live_ms = np.percentile(times_ms, [50, 90, 99], axis=0).round().astype(int).T.tolist()
        print(f"{mode:13} {len(times_ms)} joins, p50/p90/p99 ms: first frame {first_ms}, live {live_ms}")
    print("failures:", {mode: dict(counts) for mode, counts in results.failure_counts.items()})


if __name__ == "__main__":
    typer.run(main)
