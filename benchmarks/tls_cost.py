"""CPU cost of TLS on data links and on HTTP: python -m benchmarks.tls_cost

One origin sends every channel to one edge, which has one viewer for each.
"""

import asyncio
import contextlib
import os
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np
import uvloop

from relaytree.client import Client, Frame
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from relaytree.model.topology import Channel, Node, Site, Topology, Trunk
from tests.support.operator import Deployment

CHANNEL_COUNT, BITRATE_KBPS, FPS = 60, 8000, 30
WARM_UP_S, DURATION_S, REPEAT_COUNT = 3, 8, 3
NODE_NAMES = ("origin", "edge")


def read_cpu_time_s(pid: int) -> float:
    return int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9


async def generate_frames() -> AsyncIterator[Frame]:
    payload, send_time_s = os.urandom(BITRATE_KBPS * 125 // FPS), time.monotonic()
    while True:
        yield Frame(payload, is_keyframe=True)
        send_time_s += 1 / FPS
        await asyncio.sleep(send_time_s - time.monotonic())


async def measure_cpu(deployment: Deployment, channel_names: list[str]) -> str:
    received_bytes = 0

    async def watch_channel(name: str) -> None:
        nonlocal received_bytes
        async for record in viewer.follow_channel([deployment.get_url("edge")], name):
            received_bytes += len(record.payload)

    async with (
        Client(deployment.tokens.publish, deployment.ssl_context) as publisher,
        Client(deployment.tokens.view, deployment.ssl_context) as viewer,
        asyncio.TaskGroup() as group,
    ):
        tasks = []
        for name in channel_names:
            tasks.append(group.create_task(publisher.publish(deployment.get_url("origin"), name, generate_frames())))
            tasks.append(group.create_task(watch_channel(name)))
            await asyncio.sleep(1 / FPS / len(channel_names))
        await asyncio.sleep(WARM_UP_S)
        start_times_s, received_bytes = {name: read_cpu_time_s(deployment.get_pid(name)) for name in NODE_NAMES}, 0
        await asyncio.sleep(DURATION_S)
        gigabits = received_bytes * 8 / 1e9
        costs = [
            f"{name} {1000 * (read_cpu_time_s(deployment.get_pid(name)) - start_time_s) / gigabits:.0f}"
            for name, start_time_s in start_times_s.items()
        ]
        for task in tasks:
            task.cancel()
    return f"{gigabits / DURATION_S:.2f} Gbit/s; CPU ms per Gbit: {', '.join(costs)}"


async def run_case(options: list[str]) -> str:
    with tempfile.TemporaryDirectory() as name, contextlib.closing(Deployment(Path(name))) as deployment:
        topology = Topology(
            (Site("studio", 1, 0.01), Site("metro", 1, 0.01)),
            tuple(
                Node(role, site, role, 1e4, f"{deployment.host}:{9000 + site}") for site, role in enumerate(NODE_NAMES)
            ),
            (Trunk(0, 1, 1, 1, 1e4),),
            tuple(Channel(f"channel-{index}", 0, BITRATE_KBPS, FPS, 1, 1) for index in range(CHANNEL_COUNT)),
        )
        write_scenario(Scenario(topology, np.empty(0, DEMAND_DTYPE)), Path(name, "scenario"))
        await deployment.initialize(Path(name, "scenario"), f"--frontend={deployment.host}:7200", *options)
        for planner in deployment.planners:
            deployment.start_process(planner, "--first-start")
        for process in ("frontend-1", *NODE_NAMES):
            deployment.start_process(process)
        await deployment.wait_until_ready(*deployment.planners, *NODE_NAMES)
        return await measure_cpu(deployment, [channel.name for channel in topology.channels])


if __name__ == "__main__":
    for case_options in REPEAT_COUNT * [[], ["--data-tls"], ["--data-tls", "--http-tls"]]:
        print(f"{' '.join(case_options) or 'no TLS':>21}: {uvloop.run(run_case(case_options))}", flush=True)
