"""Publish frame-size traces in real time on a local cluster, and print the delay at the worst edge for each.

    python benchmarks/envelope_cluster.py TRACE_DIRECTORY [--duration 120]

The topology is that of curlew-24 with ten times its capacities. Two more channels are periodic and exactly declared.
The delay of one shows whether the others disturb it; the publisher of the other, at another origin, stalls regularly.
See envelope_traces.py for the traces and their declarations.
"""

import asyncio
import tempfile
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
import uvloop
from envelope_traces import FPS, read_trace
from msgspec.structs import replace
from viewer_load import DelayProbe, create_periodic_frames, publish_frames

from relaytree.client import Frame
from relaytree.model.topology import Channel
from relaytree.testbed.builtin_scenarios import load_scenario
from relaytree.testbed.cluster.launcher import start_cluster

CAPACITY_FACTOR = 10
WATCHING_EDGE_COUNT = 6
STALL_DURATION_S = 0.5


async def run_benchmark(trace_directory: Path, duration_s: float, offset_s: float, directory: Path) -> None:
    topology = load_scenario("curlew-24").topology
    origin = topology.channels[0].origin
    periodic_channel = Channel("periodic", origin, 2000, FPS, 2, 8)
    other_origin = next(channel.origin for channel in topology.channels if channel.origin != origin)
    stalling_channel = replace(periodic_channel, name="stalling", origin=other_origin)
    streams = {channel: create_periodic_frames(channel) for channel in (periodic_channel, stalling_channel)}
    for trace in map(read_trace, sorted(trace_directory.glob("*.csv*"))):
        rows = list(zip(trace.sizes_bytes, trace.is_keyframe, strict=True))[round(offset_s * FPS) :]
        streams[replace(trace.channel, origin=origin)] = (Frame(bytes(int(size)), bool(flag)) for size, flag in rows)
    topology = replace(
        topology,
        nodes=tuple(replace(node, egress_mbps=node.egress_mbps * CAPACITY_FACTOR) for node in topology.nodes),
        trunks=tuple(replace(trunk, capacity_mbps=trunk.capacity_mbps * CAPACITY_FACTOR) for trunk in topology.trunks),
        channels=tuple(streams),
    )
    edges, generator = [node.name for node in topology.nodes if node.role == "edge"], np.random.default_rng(1)
    probes = {channel: [DelayProbe() for _ in range(WATCHING_EDGE_COUNT)] for channel in streams}
    async with start_cluster(topology, directory) as cluster, asyncio.TaskGroup() as group:
        tasks = []
        for channel, frames in streams.items():
            delay_s, stall_s = generator.uniform(2, 4), STALL_DURATION_S if channel == stalling_channel else 0
            tasks.append(group.create_task(publish_frames(cluster, channel, frames, delay_s, stall_s)))
            for probe, edge in zip(probes[channel], generator.permutation(edges), strict=False):
                tasks.append(group.create_task(probe.watch_channel(cluster, edge, channel)))
        await asyncio.sleep(duration_s)
        statuses = await cluster.fetch_statuses(topology.nodes[node].name for node in (origin, other_origin))
        publishers = {name: item for status in statuses.values() for name, item in status["publishers"].items()}
        for task in tasks:
            task.cancel()
    print(f"{'channel':28}{'p99 ms':>9}{'key p99':>9}{'max':>9}{'gaps':>6}{'final envelope rate / declared':>32}")
    for channel, channel_probes in probes.items():
        p99_ms = max(np.percentile(probe.delays_ms, 99) for probe in channel_probes)
        keyframe_p99_ms = max(np.percentile(probe.keyframe_delays_ms, 99) for probe in channel_probes)
        max_ms = max(max(probe.delays_ms) for probe in channel_probes)
        gap_count = sum(probe.gap_count for probe in channel_probes)
        ratio = publishers[channel.name]["envelope"]["rate_kbps"] / channel.bitrate_kbps
        print(f"{channel.name:28}{p99_ms:9.0f}{keyframe_p99_ms:9.0f}{max_ms:9.0f}{gap_count:6d}{ratio:32.2f}")


def main(
    trace_directory: Path,
    duration: float = 120,
    offset: Annotated[float, typer.Option(help="Seconds to skip in each trace.")] = 0,
) -> None:
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(trace_directory, duration, offset, Path(directory)))


if __name__ == "__main__":
    typer.run(main)
