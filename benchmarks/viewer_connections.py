"""Many HTTP viewers on one edge: its CPU, its viewers' delay, and the delay that it adds for its overlay child.

    python benchmarks/viewer_connections.py [--viewers 2100] [--channels 20]

The cluster is a chain: origin, loaded edge, child edge. Each channel has 4 Mbit/s, 30 fps and a keyframe every 2 s.
"""

import asyncio
import itertools
import multiprocessing
import select
import socket
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated
from urllib.parse import urlsplit

import numpy as np
import psutil
import typer
import uvloop
from viewer_load import DelayProbe, create_periodic_frames, publish_frames

from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from relaytree.testbed.cluster.launcher import start_cluster

READER_PROCESS_COUNT = 6
WARM_UP_S = 5
PROBED_CHANNEL_COUNT = 5


def create_topology(channel_count: int) -> Topology:
    return Topology(
        tuple(Site(name, 0.5, 0.01) for name in ("a", "b", "c")),
        (Node("origin", 0, "origin", 10_000), Node("loaded", 1, "edge", 10_000), Node("child", 2, "edge", 10_000)),
        (Trunk(0, 1, 5, 0.1, 10_000), Trunk(1, 2, 5, 0.1, 10_000)),
        tuple(Channel(f"channel-{index}", 0, 4000, 30, 2, 8) for index in range(channel_count)),
    )


def read_streams(urls: list[str], start_time_s: float, end_time_s: float) -> list[int]:
    """Keep one connection per URL; return the bytes that each received between the two times, or 0 if it closed."""
    poller, connections, sizes_bytes = select.epoll(), {}, {}
    for url in map(urlsplit, urls):
        connection = socket.create_connection((url.hostname, url.port))
        connection.sendall(f"GET {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n\r\n".encode())
        connections[connection.fileno()], sizes_bytes[connection.fileno()] = connection, 0
        poller.register(connection, select.EPOLLIN)
    buffer = bytearray(1 << 20)
    while (now_s := time.time()) < end_time_s:
        time.sleep(0.002)  # A reader that waits in epoll would charge its wake-ups to the edge, as no real viewer does.
        for descriptor, _ in poller.poll(0, len(connections)):
            size_bytes = connections[descriptor].recv_into(buffer)
            if not size_bytes:
                poller.unregister(descriptor)
                sizes_bytes[descriptor] = 0
            elif now_s >= start_time_s:
                sizes_bytes[descriptor] += size_bytes
    for connection in connections.values():
        connection.close()
    return list(sizes_bytes.values())


async def measure_phase(
    title: str, probes: dict[str, list[DelayProbe]], edge: psutil.Process, duration_s: float
) -> None:
    for probe in itertools.chain(*probes.values()):
        probe.delays_ms.clear()
    edge.cpu_percent()
    await asyncio.sleep(duration_s)
    print(f"{title}: edge CPU {edge.cpu_percent() / 100:.2f} cores, RSS {edge.memory_info().rss >> 20} MiB")
    for name, group in probes.items():
        p50, p99, maximum = np.percentile(np.concatenate([probe.delays_ms for probe in group]), [50, 99, 100])
        gap_count = sum(probe.gap_count for probe in group)
        print(f"  delay at the {name} edge: p50 {p50:.1f} ms, p99 {p99:.1f} ms, max {maximum:.1f} ms, {gap_count} gaps")


async def run_benchmark(viewer_count: int, channel_count: int, duration_s: float, directory: Path) -> None:
    topology = create_topology(channel_count)
    async with start_cluster(topology, directory) as cluster, asyncio.TaskGroup() as group:
        tasks = [
            group.create_task(publish_frames(cluster, channel, create_periodic_frames(channel), delay_s))
            for channel, delay_s in zip(
                topology.channels, np.random.default_rng(1).uniform(0, 2, channel_count), strict=True
            )
        ]
        probes: dict[str, list[DelayProbe]] = {"loaded": [], "child": []}
        for edge, edge_probes in probes.items():
            for channel in topology.channels[:PROBED_CHANNEL_COUNT]:
                edge_probes.append(DelayProbe())
                tasks.append(group.create_task(edge_probes[-1].watch_channel(cluster, edge, channel)))
        process = psutil.Process(cluster.file.get_process("loaded").pid)
        with ProcessPoolExecutor(READER_PROCESS_COUNT, multiprocessing.get_context("forkserver")) as pool:
            for count in (channel_count, viewer_count):
                urls = [
                    f"{cluster.urls['loaded']}/v1/channels/channel-{index % channel_count}/frames"
                    f"?token={cluster.tokens['view']}"
                    for index in range(count)
                ]
                start_time_s = time.time() + WARM_UP_S
                shares = filter(None, (urls[index::READER_PROCESS_COUNT] for index in range(READER_PROCESS_COUNT)))
                readers = [
                    pool.submit(read_streams, share, start_time_s, start_time_s + duration_s) for share in shares
                ]
                if count == channel_count:
                    await asyncio.sleep(WARM_UP_S)
                else:
                    await measure_phase(f"{count} viewers connect", probes, process, WARM_UP_S)
                await measure_phase(f"{count} viewers", probes, process, duration_s)
                rates_mbps = (
                    np.concatenate(await asyncio.gather(*map(asyncio.wrap_future, readers))) * 8e-6 / duration_s
                )
                print(f"  {rates_mbps.sum() / 1000:.2f} Gbit/s; slowest viewer {rates_mbps.min():.2f} Mbit/s")
        for task in tasks:
            task.cancel()


def main(
    viewers: int = 2100, channels: int = 20, duration: Annotated[float, typer.Option(help="Seconds per phase.")] = 20
) -> None:
    with tempfile.TemporaryDirectory() as directory:
        uvloop.run(run_benchmark(viewers, channels, duration, Path(directory)))


if __name__ == "__main__":
    typer.run(main)
