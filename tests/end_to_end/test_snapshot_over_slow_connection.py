"""A restarted process becomes ready over a control connection that is slow but works."""

import asyncio
import contextlib
import random
import time
from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from relaytree.model.addresses import split_address
from relaytree.model.scenario import DEMAND_DTYPE, Scenario
from relaytree.model.scenario_files import write_scenario
from tests.support.operator import Deployment
from tests.support.recorded_load import create_topology

LISTEN_PORT_OFFSET = 1000
READINESS_TIMEOUT_S = 35  # The snapshot has about 1 MB, and takes 10 s.
RATE_BYTES_PER_S = 100_000


class RateLimitedProxy:
    """Limits the server's output on each connection that opens while `bytes_per_s` is set."""

    def __init__(self) -> None:
        self.bytes_per_s: float | None = None
        self.limited_size_bytes = 0
        self.tasks: list[asyncio.Task] = []

    def accept_connection(self, address: tuple[str, int], reader, writer) -> None:
        self.tasks.append(asyncio.create_task(self._forward_connection(address, reader, writer)))

    async def _forward_connection(self, address: tuple[str, int], reader, writer) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            server_reader, server_writer = await asyncio.open_connection(*address)
            await asyncio.gather(
                self._forward_bytes(reader, server_writer, None),
                self._forward_bytes(server_reader, writer, self.bytes_per_s),
            )

    async def _forward_bytes(self, reader, writer, bytes_per_s: float | None) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while (data := await reader.read(4096)) and not writer.is_closing():
                writer.write(data)
                if bytes_per_s is not None:
                    self.limited_size_bytes += len(data)
                    await asyncio.sleep(len(data) / bytes_per_s)


@pytest.mark.parametrize("name", ["a-1", "frontend-1"])
async def test_restarted_process_receives_a_large_snapshot(tmp_path, name) -> None:
    await assert_ready_after_restart(tmp_path, name, 20_000, RATE_BYTES_PER_S)


@pytest.mark.parametrize(("name", "channel_count", "bytes_per_s"), [("a-1", 800, 5000), ("frontend-1", 1000, 10_000)])
async def test_snapshot_arrives_if_its_tls_records_outlast_the_timeout(tmp_path, name, channel_count, bytes_per_s):
    await assert_ready_after_restart(tmp_path, name, channel_count, bytes_per_s)


async def assert_ready_after_restart(tmp_path, name: str, channel_count: int, bytes_per_s: float) -> None:
    deployment, proxy, generator = Deployment(tmp_path), RateLimitedProxy(), random.Random(1)
    topology = create_topology({"a": 3}, [("cloud", "a", 5, 0.5)], channel_count)
    nodes = [replace(each, address=f"{deployment.host}:{10_000 + index}") for index, each in enumerate(topology.nodes)]
    channels = [replace(each, name=f"c{generator.randbytes(45).hex()}") for each in topology.channels]
    topology = replace(topology, nodes=tuple(nodes), channels=tuple(channels))
    write_scenario(Scenario(topology, np.zeros(0, DEMAND_DTYPE)), tmp_path / "scenario")
    await deployment.initialize(tmp_path / "scenario")
    with contextlib.ExitStack() as stack:
        stack.callback(lambda: [task.cancel() for task in proxy.tasks])
        stack.callback(deployment.close)
        options: dict[str, list[str]] = {node.name: [] for node in nodes}
        for endpoint in (*deployment.config.planners, *deployment.config.frontends):
            host, port = split_address(endpoint.address)
            handler = partial(proxy.accept_connection, (host, port + LISTEN_PORT_OFFSET))
            stack.callback((await asyncio.start_server(handler, host, port)).close)
            options[endpoint.name] = ["--listen-address", f"{host}:{port + LISTEN_PORT_OFFSET}"]
        for process, values in options.items():
            deployment.start_process(process, *values, *(["--first-start"] if process in deployment.planners else []))
        await deployment.wait_until_ready(*options)
        deployment.kill_process(name)
        proxy.bytes_per_s, deadline_s = bytes_per_s, time.monotonic() + READINESS_TIMEOUT_S
        deployment.start_process(name, *options[name])
        while not await deployment.fetch_document(name, "/readyz"):
            assert time.monotonic() < deadline_s, f"{name} is not ready after {proxy.limited_size_bytes} bytes"
            await asyncio.sleep(0.2)
