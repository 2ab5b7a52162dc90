"""The time from a request to the first frame, and until the viewer is live.

    python benchmarks/first_keyframe.py [SCENARIO] [--joins 100] [--mode MODE ...]

Every channel is published at its declared rate and has no other viewer. A viewer is live from its first frame that is
less than 400 ms old. The modes `live`, `keyframe` and `after` (a frame 2 s old) ask an edge directly. `watch-new` asks
for a keyframe at /v1/watch of a random edge, and so does `watch-present`, in a metro where another viewer watches.
"""

import asyncio
import contextlib
import random
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
import uvloop
from viewer_load import create_periodic_frames, publish_frames

from relaytree.client import Client, RequestError
from relaytree.model.records import RecordKind
from relaytree.model.topology import Channel
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.cluster.handle import LocalCluster
from relaytree.testbed.cluster.launcher import start_cluster

MODES = ("live", "keyframe", "after", "watch-new", "watch-present")
CONCURRENT_CHANNEL_COUNT = 6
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


async def run_benchmark(scenario_name: str, mode_names: list[str], join_count: int, directory: Path) -> Results:
    topology, results, generator = load_scenario(scenario_name).topology, Results(), random.Random(1)
    edges = [node for node in topology.nodes if node.role == "edge"]
    channels, modes = topology.channels[:CONCURRENT_CHANNEL_COUNT], []
    for mode in mode_names:
        modes += [mode] * (join_count // JOINS_PER_PRESENT_VIEWER if mode == "watch-present" else join_count)
    generator.shuffle(modes)

    async def join_in_site(site: int, channel: Channel, mode: str) -> None:
        edge = generator.choice([edge for edge in edges if edge.site == site])
        await measure_join(cluster, client, edge.name, channel, mode, results)
        await asyncio.sleep(generator.uniform(0.2, 0.8))

    async def join_repeatedly(channel: Channel) -> None:
        while modes:
            edge, mode = generator.choice(edges), modes.pop()
            if mode != "watch-present":
                await join_in_site(edge.site, channel, mode)
                continue
            async with watch_channel(client, cluster.urls[edge.name], channel):
                for _ in range(JOINS_PER_PRESENT_VIEWER):
                    await join_in_site(edge.site, channel, mode)
            await asyncio.sleep(0.2)  # The branch closes.

    async with (
        start_cluster(topology, directory) as cluster,
        Client(cluster.tokens["view"]) as client,
        asyncio.TaskGroup() as group,
    ):
        publishers = [
            group.create_task(publish_frames(cluster, c, create_periodic_frames(c), generator.uniform(0, 2)))
            for c in channels
        ]
        await asyncio.sleep(2 + RESUME_AGE_S + 1)
        await asyncio.gather(*map(join_repeatedly, channels))
        for publisher in publishers:
            publisher.cancel()
    return results


def main(
    scenario: Annotated[str, typer.Argument()] = "curlew-24",
    joins: Annotated[int, typer.Option(help="Per start mode.")] = 100,
    modes: Annotated[list[str] | None, typer.Option("--mode", help=", ".join(MODES), show_default="all")] = None,
) -> None:
    modes = modes or list(MODES)
    with tempfile.TemporaryDirectory() as directory:
        results = uvloop.run(run_benchmark(scenario, modes, joins, Path(directory)))
    for mode in modes:
        first_ms, live_ms = np.percentile(results.times_ms[mode], [50, 99, 100], axis=0).round().astype(int).T.tolist()
        print(f"{mode:13} p50/p99/max ms: first frame {first_ms}, live {live_ms}; {dict(results.failure_counts[mode])}")


if __name__ == "__main__":
    typer.run(main)
