"""Joins at edges that do not carry the channel: time to the first frame, and the time until the viewer is live.

    python benchmarks/first_keyframe.py [SCENARIO] [--joins 100]

Every channel is published at its declared rate and has no other viewer. A viewer is live from its first frame that is
less than 400 ms old. The start modes are the next live frame, `start=keyframe`, and `after` a frame 2 s old.
"""

import asyncio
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

MODES = ("live", "keyframe", "after")
CONCURRENT_CHANNEL_COUNT = 6
RESUME_AGE_S = 2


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
    url = cluster.urls[edge]
    try:
        async with client.subscribe(url, channel.name, after=after, start_at_keyframe=mode == "keyframe") as stream:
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


async def run_benchmark(scenario_name: str, join_count: int, directory: Path) -> Results:
    topology, results, generator = load_scenario(scenario_name).topology, Results(), random.Random(1)
    edges = [node.name for node in topology.nodes if node.role == "edge"]
    channels, modes = topology.channels[:CONCURRENT_CHANNEL_COUNT], list(MODES) * join_count

    async def join_repeatedly(channel: Channel) -> None:
        while modes:
            await measure_join(cluster, client, generator.choice(edges), channel, modes.pop(), results)
            await asyncio.sleep(generator.uniform(0.2, 0.8))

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
) -> None:
    with tempfile.TemporaryDirectory() as directory:
        results = uvloop.run(run_benchmark(scenario, joins, Path(directory)))
    for mode in MODES:
        first_ms, live_ms = np.percentile(results.times_ms[mode], [50, 99, 100], axis=0).round().astype(int).T.tolist()
        print(f"{mode:9} p50/p99/max ms: first frame {first_ms}, live {live_ms}; {dict(results.failure_counts[mode])}")


if __name__ == "__main__":
    typer.run(main)
